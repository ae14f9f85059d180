"""A model of restores. Run many seeds with `python -m tests.backup.model 1000`."""
