"""Backup and restore: `export` and `adoption` run in nodes; `take` and `put_back` drive them over HTTP."""
