"""The slow path and all that it leaves on disk: the archive of raw records, and blocks of exact counts."""
