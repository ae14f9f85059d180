# The feed of changes

To find one amendment, a warehouse had to export everything again: 176 s for a month by minute of 300 advertisers.

## No log of its own

A stored list of changes would cost every closing a write, and would need its own compaction, expiry and backup. It was
not built. The timeline already says when each window last changed: `exact_until` for closings, spans for replays and
backfills, and the blocks' marks for amendments. A cursor is a position and an `exact_until` for each partition.

- Closings go by `exact_until`, not by their spans. Old spans are merged under their highest version, so a follower that
  was five hours behind would have been sent all 90 days again.
- Compaction gives a block a new version and keeps those of its marks. So the feed reads a rewritten block's marks, and
  sends nothing.
- Pages read the current timeline, so no snapshot holds files. What changes behind a pass has a version above the pass's
  target, and comes in the next. The cursor keeps the newest position that it has read, since a restore voids that one.
- Blocks are sorted by advertiser, so a pass goes by day and then by advertiser. Only an advertiser that overfills a page
  is cut by time, and its rows are then decoded once for each page.

## Windows that become empty

Rules can't empty a window, since invalid events are counted too. A definition with its own identity can, and the switch
drops the only blocks that name the window. The options, of which only the last was built:

| Option | Against it |
|---|---|
| Send every window of a replayed range | 130,000 lines for each advertiser, nearly all of which never had counts |
| Look for windows with records and no counts in the archive | A replay's work for every follower |
| A mark in the new layer | The next replay drops it, so a follower that sleeps through two misses it. It also reads as an amendment. |
| A list in the checkpoint | Unbounded |
| A file of its own kind, which expires with its minutes | One more kind of file, and a comparison of both layers before such a switch |

## Figures

Four million events over 90 days and 300 advertisers; three nodes on a shared machine, at a load average near 40; one run.

| | Lines | Time |
|---|---|---|
| One amendment, by minute, hour or day (11 times) | 1 | 10 to 24 ms |
| The same, after the worker had ended for idleness | 1 | 0.48 s |
| No change | 0 | 5 ms |
| Everything, by minute | 3,609,180 | 104 s |
| By hour | 637,374 | 17 s |
| By day | 27,000 | 1.4 s |

The first load is one worker at a time, and its profile is flat: a third labels, a third JSON. Reading partitions in
parallel is untried. It would take a core on every node from live work.

## The command refuses to overwrite

The state moves on once the file is durable. If a load then fails and the next run replaces the file, those changes are
gone. Appending to the file would be safe too, but it grows for ever when nobody removes it.
