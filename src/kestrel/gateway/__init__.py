"""The HTTP front of a node: the server, tokens, ingest, and the way to partition leaders."""
