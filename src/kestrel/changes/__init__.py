"""`GET /v1/changes`: every change to exact counts, for systems that keep a copy. See `docs/changes.md`.

    endpoint (gateway) -> leader -> plan (which minutes) -> lines (a worker reads their blocks)

The feed keeps no log of its own. The timeline and the blocks already say at which position each window last changed.
"""
