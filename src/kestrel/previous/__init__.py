"""Answers release 0.4.0's loaders and nodes until an upgrade is finished. It goes when level 4 does."""

RETIRED = {
    "POST /v1/lookalikes": set(),
    "POST /v1/saved-ids": set(),
    "GET /v1/uncleaned-name": {"advertiser", "campaigns"},
}
"""The operations that the API's description leaves out, with their query parameters."""
