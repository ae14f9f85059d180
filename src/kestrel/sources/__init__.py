"""What the cluster remembers of each named source, which is a file whose ids an import makes.

The loader compares a file with its source's fingerprint, and records the new one before it sends anything. Here that
record is ordered against other imports, and a new source is compared with the known ones. They live in partitions'
timelines, so they are replicated and backed up with the events. See `journal/named-sources.md`.
"""
