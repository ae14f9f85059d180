# Giving new stripes their ids

A new stripe must know every id of its share from the last 17 minutes. That delays a resize, though it is no part of the pause.

## Ids that no run has yet

At first, each planned replica fetched and decoded all archives since the last run, and kept its share. On 24 machines, six stripes then needed 32 s for only 13 million ids, and 13 stripes
did not catch up in 40 s. The old log's three nodes had to send every file to twelve or 26 others, and each decoded it in a thread beside a busy loop.

Now a node that holds an archive divides it once, in a worker, and each replica gets only the keys of its share (`stripes/loading.py`). That is 40 bytes for each id in all, where it was 72
for each stripe. All replicas choose the same holder for a piece, and not the old log's leader. A new leader also gives those keys to its first step, which would otherwise fetch the files after all.

## Runs

A run can't be cut by share. Its keys mix the advertiser into the id's hash, and a share is a range of that hash alone. So the first stripes of a partition each take all
of its runs, at 16 bytes for each id, to their leader and their standby. For 250,000 events a second that is 4 GB each. Twelve stripes would pull about 100 GB
from the two nodes that hold the runs, which are the overloaded log's. These figures are computed, not measured.

Later resizes cost less, since a stripe takes only the runs of the shares that overlap its own.

For each run, one planned node asks the holders, and the others ask that node or each other (`stripes/sharing.py`). So the holders send each run once. At first every node took its own random order,
and asked six peers before a holder. By computation, the holders then sent each run about six times.

| Rejected | Why |
|---|---|
| Put the share's hash into each entry of a run | It would divide every stripe's bytes and memory by their number, so it is the better end. But it changes the tables, the runs and the slow path's fold, all in C. |
| Route by the key, so that a share is a range of a run's pages | Gateways would need the salt, and a history that is changing its salt has two keys for an id. |
| Write runs for the new shares from the archive | Reading 255 million ids takes a core for 50 s, and the timeline would need runs that no step wrote. |
| Open with the youngest six runs, and refuse delayed events until the rest arrive | It saves two thirds of the wait, but a fold that knows only some minutes is a new state for every verdict. |
| Have the holders divide the runs | With the share in each entry, they would still send all 16 bytes of each id twice, to leaders and standbys. That is more than they send now. |
| Fetch only the filters, and read pages from the holders | A seventh of the bytes. But both paths' folds would wait for other nodes, and fail with them. |

## What is left

Each of the first stripes still stores all those runs and holds their filters, about 2.3 bytes for each id, until they expire. A spread with 17 minutes of ids has never been timed. On one machine, a single run of 127 MB
held a resize up for 5 to 6 s, with a dozen nodes writing it to the same busy disk.

The next design to try: until it has the runs, a stripe's leader asks the home's standby about each batch, and remembers the few ids that match. It could then open at once.
