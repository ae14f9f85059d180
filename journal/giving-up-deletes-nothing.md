# Giving a file up deletes nothing (bug 199)

## The problem

`accept-loss` dropped the file from the log, and every node then took its copy for garbage. A holder that returned deleted the last good copy in 69 s.
So the command had to know that no copy existed or was on its way. Three fixes added searches for partial copies (bugs 11, 199 and 927), and each left
a place that no search can see, such as another machine's downloads. The cause was that the command was final.

## What was built

- The leader tells no node to delete a name that may be a given-up archive or block, until retention passes it (`files/sightings.py`). Nodes ask about
  their unlisted files every 10 s anyway, so that question is also how a copy is found. The bucket is asked for an ETag once a minute.
- A verified copy goes to the three replicas at once. Then one record, `Relisted`, lists it and replaces its minutes' counts (`slowpath/relisting.py`).
- `files/unfinished.py` is gone, and with it the refusals for a paused copy and for a frozen holder.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which name? | A new one, as when an index is rebuilt | The old one. Holders and the bucket's deleter may already have been told that it is retired for ever, and its index is gone. |
| One record or two? | One | Listing the file, and leaving the rest to `Backfill`. Between the two an audit would disagree with the counts, or the windows would get 503. |
| Add or replace? | Replace the blocks of those minutes | Adding *recount minus served*, as `Backfill` does. That was my first plan, but it never lowers a count. An event that was sent again with another time, while folds lacked the archive, would count in both minutes. Blocks can't hold negative rows. |
| Minutes that lack a second archive | Left alone until that is back too | Taking the larger count. Held late events may be copies of the second archive's, and would count twice. |
| An unfinished replay of those minutes | The archive waits for it | Going on. The replay has counted them without the file, and only their being frozen hides that. |
| A block without its archives | Its rows are added, except where a recount has since added some. There each count is the larger. | Remembering the recount's blocks and dropping them. They also hold other files' counts, which may no longer be recountable. |

Replacing can empty a window, so the record also has a file of emptied windows for the feed, as a replay does.

My first version copied the archive again on every retry, also while another file of its minutes was absent and the recount was bound to fail. With large archives that could have filled the disks.
It now waits for those files, and other failures pause it for 10 s to 15 minutes.

## Cost

Nothing while no file is given up. A returning archive is copied once more, and the blocks that cover its minutes are written again.
A block that returns alone leaves the mark `incomplete`, since the timeline doesn't record which loss set it. Neither was timed.

## Tests

`tests/simulator/fleet/test_given_up.py` runs whole nodes. In one story the counts of three minutes go from 0, 1, 1 to 1, 0, 1.
`tests/storage/test_partial_copies.py` covers partial copies and the bucket, and `tests/control/test_rotten_files.py` real processes.
`tests/slowpath/test_relisting.py` brings files back in a random order, with sums, views and click caps. It runs 4 seeds, and passed 40 once.
The old test of bug 199 demanded a refusal for a copy outside every node's folder, which no program can see. It was replaced by these.
