# A replay on many machines

## The problem

Ninety days are 2.7 trillion events, and the fastest replay had been 45 million a second. A task ran on a holder of its
files. A file in the bucket has no holder, so every such task ran on its partition's leader, one at a time.

## Who runs which task

| Design | |
|---|---|
| Each leader picks its least busy node, as for files on disks | Not built. A leader sees only its own tasks, so twelve would queue on one node while another is idle. |
| A busy node refuses, and the leader tries another | Not built. The last partition finds free nodes only as fast as it probes, and probing costs the loop that counts. |
| The coordinator keeps one queue | Not built. It would have to know every plan, and replays would stop with it. |
| **Leaders queue for a node's two turns, and choose the task once they have one** | No polling and no shared state. The largest partition is no limit, since it gets all nodes when the others end. |

A task at idle priority on a busy machine can take minutes, so an overdue one is started again elsewhere. That read 0 to
5% more bytes in the runs below, and 75% more in a rehearsal on a saturated machine.

Nodes that run a leader's tasks used to follow its wait. A machine that only reads the bucket can harm live work only by
the blocks that it sends, so the leader pays for those, and such a machine hears only of a pause. I did not measure the
old way on these machines.

## Two holes in isolation

- Linux counts no socket's bytes for a process, so the pacer never saw reads from the bucket. A worker now keeps its
  counts in memory that it shares with its node.
- With autogroups a core is shared between sessions first. Against a busy loop in another session, pinned to the same
  core, a process under `SCHED_IDLE` took 49.9%. In a session of its own, with that autogroup at nice 19, it takes 1.6%.
  Starting all nodes in one session would have helped only under one supervisor, and not against etcd. The price showed
  at once: at a load average of 70 on 32 cores, a rehearsal's replay finished no large task in 15 s.

## Seeding

Importing 5 billion events would take an hour, and a restore passes every byte through three disks. So 200 processes
wrote the archives with the slow path's own writer and uploaded them, in under two minutes, and the files were added to
the checkpoints of the stopped nodes. The history has no counts until a replay is activated, and the background audit
duly raised its alarm.

One MinIO server can't supply 5 GB/s through these machines' tunnels. I expected its distributed mode to carry each read
over the network twice, and did not try it. Sixteen servers held a bucket each, behind nginx on every machine.

## Runs

[Performance](figures-of-0.2.0.md#a-replay-on-many-machines) has the layout. They were made in this order, once each.

| Machines | Replay nodes | Million events/s | Bytes for each | Freshness p50; p99; longest | Replay machines busy |
|---|---|---|---|---|---|
| 32 | 84 | 452.8 | 9.31 | 114; 208; 468 ms | 46 to 69% |
| 32 | No replay | | | 113; 221; 353 ms | |
| 12 | 24 | 162.7 | 8.89 | 123; 242; 365 ms | 56 to 74% |
| 4 | The 12 live nodes | 55.4 | 9.01 | 129; 244; 415 ms | 49 to 55% |
| 32 | 168 | 504.9 | 8.85 | No load: I started the generator too late | 54 to 78% |

On 32 machines the first replay took 13.1 s, with 4 s before its first result while workers started and budgets rose.
The others took 10.2 to 10.7 s, of which about 7.5 went at 620 million a second. A record for each task, planning and
copying blocks were not limits: the live machines went from 28% busy to 39%.

Each worker used 36 to 40% of a core. The tunnel, its kernel threads and nginx took about another core of each machine,
and the MinIO machines were a third busy. Twice the workers raised the middle of a replay only to about 750 million, or
6.7 GB/s, so I take the path to the bucket for the limit. I did not profile a worker there.

DuckDB agreed on three samples of 1,362,638, 2,374,856 and 2,421,006 events. I ended the machines during a fourth.
