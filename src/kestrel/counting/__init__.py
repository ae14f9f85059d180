"""The one definition of what is counted, and the decoding that feeds it. See `docs/counting.md`."""
