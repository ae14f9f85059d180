# Simulating the coordinator and the file replicator

The simulator ran none of `control/` and 7 of the 225 functions of `files/`. It made up plans, and all its nodes shared one
folder of files. Stripes make routes come and go, and put files on more nodes, so both packages had to be in it first.

## Options

| Option | Verdict |
|---|---|
| Add both to the existing world | Every seed that a test names would change. Its random plans and its hasty deletion of files are also harder on the log than the real ones. |
| A second world that wires `Control` and `Files` by hand | It would miss `Node.ready`, the start-up checks and the duties, which all had to change for stripes. |
| **A second world around the production `Node`** | Chosen: `tests/simulator/fleet/`. It replaces sockets, etcd, the log's disk, threads, workers and clocks. |

A seed draws 3 to 6 machines in one zone or three regions. For two minutes it injects outages (crashes, pauses, cuts, power
cuts, a lost region, no etcd), losses (empty disks, old or rotten files, replaced and drained machines) and resizes. Then the
cluster must converge. The checks read the disks and the store, and not the nodes' reports:

- No deletion takes a listed file's last copy.
- Every file ends with exactly three sound copies, on different machines and in all zones.
- Every plan is carried out, leaders are spread, and nothing moves for 25 s.
- A drained node is named by no route or file. Every saved event is in an archive.

`test_fleet.py` plants six bugs, and each is caught. A seed takes 10 to 25 s of CPU, mostly heartbeats, so CI runs one seed
and short stories.

## What it found

**A far region was called slow.** That failed 5 of the first 12 seeds. See `regions.md`.

**One node led every partition after repeated restarts.** With three nodes, four orderly restarts of two of them left the third
leading all six partitions for over 45 s, and each further round doubled that, up to 15 minutes. There were two causes.

- An orderly stop counted as a failure, so it doubled the probation. It now gives 15 s each time.
- A partition was balanced only if its three nodes were all fit, or all suspect. Nodes in the same condition now change places.

Two nodes that keep *crashing* still leave the third to lead everything until their probation ends. That is intended.

**Partitions read "degraded" just after a drain.** No copy was missing. The drain's last handovers had just happened, and a new
leader counts no copy until its holder has answered. In four runs status said "being checked" for 0.3 s, or "unknown" for
0.1 s when the stopped node was the coordinator. We left that: it is true, and the count must err upwards. On real nodes it was
seen after 2 s, which we did not reproduce. Scripts should use `kestrel cluster wait`.

Seeds 0 to 63 passed with resizes. They found no lost file, and no placement that failed to converge.

## A wrong guess

One story deletes every listed copy, so that only a drained node's surplus one is left. The holders had it back within 105 s,
but status stayed degraded for six minutes, which looked like a bug. An index's absence ends with its backfill, and the
index covers five minutes into the future. The story now checks the copies.

## Not simulated

Gateways, buckets, full disks, bandwidth, one-way cuts and mixed releases. A file that is written is on the disk at once, so a
missing sync of a file would go unnoticed. Disks are only emptied while no other outage is under way.
