"""Spreads a busy partition's impressions over several logs. See `docs/stripes.md`."""
