# An outside check of 0.7.0

**Problem.** 0.7.0 adds budgets, the network's answers, two kinds of token, a collector and marks, and it rewrites steps, copies and the links between nodes.
A model that wrote none of that code [listed the promises](../checks/release/promises.md), and checked records of clients against them.

## On separate machines

**The question,** written before the runs: do steps and copies that are spread over time, writes in slices, spliced merges, standing fetches, native TLS and divided ids keep every promise when a machine
really loses its unsynced writes, while partitions spread by load? One machine can't say, since its nodes share a kernel, a page cache and a loopback.
The smallest cluster that answers it has six machines, so that stripes have two groups of three, and two more for the clients.

The machines had four virtual cores each, and were held for 20 minutes. Two clusters shared the six and their three members of etcd, so that each fault tested both. All traffic but etcd's was under TLS.
Each restart after a power cut first emptied `/dev/shm`. Beside the history check's own load, one advertiser after another surged for 45 or 50 s, with 15% of its bodies sent again.

| Seed | Commit | Nodes, partitions | `KESTREL_SPREAD_ABOVE` | Load and surge, events/s | Durable events, and the surges' | Logs | Verdict |
|---|---|---|---|---|---|---|---|
| 17101 | `3b559e66` | 12, 4 | 40,000 | 12,000 and 200,000, for 330 s | 3.8 and 45.7 million | Two partitions spread to 5 | Passed |
| 17102 | `3b559e66` | 6, 2 | 4,000 | 15,000 and 60,000, `--plain` | 4.8 and 15.2 million | Both spread, to 5 and 6 | Passed |
| 17103 | `61336f37` | 12, 4 | Not set | 6,000 and 450,000, `--plain`, for 170 s | 1.0 and 30.8 million | **None spread** | Passed |
| 17104 | `61336f37` | 6, 2 | 4,000 | 10,000 and 20,000, `--bulky`, for 190 s | 1.8 and 2.3 million | Both spread to 6, and one was gathered and spread again | Passed |

| Fault | In the first two runs | In the last two | Longest pause in saving |
|---|---|---|---|
| Power cut of all machines and etcd, for 2 or 3 s | 3 | 2 | 8.3 to 12.0 s |
| Power cut of one | 4 | 2, one with an emptied disk | 2.5 s |
| One machine paused for 3 to 7 s | 2 | 1 | 1.6 s |
| The network cut in two, or one way | 2 | 2 | 2.4 s |
| One disk at 100 operations and 5 MiB a second | 1 | 1 | 1.6 s |
| A tenth of one machine's packets lost | 1 | | Under 1 s |

For most of each run, all disks were capped at 60 MiB and 1,500 or 2,000 operations a second. Every machine had 34 to 52 runs of ids on its disk after the first two, and archives had up to 25 MB.
After the last two, all machines lost power once more. `cluster wait` then passed, and audits of 31.7 and 4.1 million events found no difference. The control without `fsync` was not repeated.

**No event was lost, and no answer was wrong.** The runs showed three other things:

- **The default policy spread nothing.** In 17103, 160,000 to 240,000 of the surge's 450,000 events/s were saved. About 15% were refused, and the senders waited out each `Retry-After`, so the rest were never offered.
  The lag stayed near 0.1 s, and the coordinator logged no need of more logs. The machines were crowded, with up to 39% stolen, and a fault came every 20 s. So on separate machines, only spreading by a set rate met real power cuts.
- **Saving stopped for 6.7 s just after a return to one log** (17104, 14 s after a power cut of all). The coordinator moved the lead 0.25 s later, to a node that needed 7.8 s to build its fold. The old leader's own took longer still.
- **A power cut damaged a run of ids,** as [it may](../docs/ids.md). The node logged an error, and counted the file against its disk.

The final reads of the first two runs took four minutes. Raw logs and verifications of a partition with 40 million events of surges wait for one worker each.
