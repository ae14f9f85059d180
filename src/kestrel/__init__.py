"""Kestrel: live and exact counts of ad impressions and clicks."""
