# Forking workers from one warm process

**Problem.** Each of a node's workers spent 0.3 to 0.5 s on imports, and kept 30 to 40 MB of them to itself. In a run of
90 s that was most of what the lanes for recounts, audits and streams cost.

| Option | Verdict |
|---|---|
| Fork the node itself | It has threads and a large heap. Forking before those exist needs a second way to start once that process dies. |
| `multiprocessing`'s fork server | The workers would be its children, and die with it, and it reaps them, so the node could signal a reused process id. |
| A fork server that forks twice, while the node is a subreaper | Chosen. A worker is the node's own child, exactly as before. |

The node is a subreaper only while it waits for a fork. Otherwise it would also adopt the sandbox of each worker that it
kills, and never reap it. A worker rewrites its lane in its command line, so `ps`, the fault checks and the benchmark's
accounts see what they saw before.

**Gain**, in ns for each event of the standard load on six nodes, one run each:

| | Before | After |
|---|---|---|
| `audit` | 92 | 12 |
| `stream` | 95 | 25 |
| `recount` | 148 | 110 |
| The fork server | | 8 |

Since a start now takes milliseconds, the lanes whose jobs come in bursts end after 10 idle seconds rather than 180.

**What it broke.** A test of pacing passed only because a worker's imports ran up a debt. Without them a short job was over
before the pacer had looked. Now a job is charged a little first, and doesn't begin while its kind is held back.

**A wrong guess.** I expected the shared imports to meet the target for memory by themselves. They save an estimated 100 MB a node;
[the rest](memory-of-steps.md) had to come from the step worker's heap.
