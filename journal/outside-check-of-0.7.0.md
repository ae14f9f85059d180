# An outside check of 0.7.0

**Problem.** 0.7.0 adds budgets, the network's answers, two kinds of token, a collector and marks, and it rewrites steps, copies and the links between nodes.
A model that wrote none of that code [listed the promises](../checks/release/promises.md), and checked records of clients against them.

## On separate machines

**The question,** written before the runs: do steps and copies that are spread over time, writes in slices, spliced merges, standing fetches, native TLS and divided ids keep every promise when a machine
really loses its unsynced writes, while partitions spread by load? One machine can't say, since its nodes share a kernel, a page cache and a loopback.
The smallest cluster that answers it has six machines, so that stripes have two groups of three, and two more for the clients.

The machines had four virtual cores each, and were held for 20 minutes. Two clusters shared the six and their three members of etcd, so that each fault tested both. All traffic but etcd's was under TLS.
Each restart after a power cut first emptied `/dev/shm`. Beside the history check's own load, one advertiser after another surged for 45 or 50 s, with 15% of its bodies sent again.
A script drove those surges; `--url` with `--surge` now does the same, but waits longer for each return to one log.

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

- **The default policy spread nothing** ([bug 1710](bugs/bug-1710-patient-surge-is-not-spread.md)). In 17103, 160,000 to 240,000 of the surge's 450,000 events/s were saved. About 15% were refused, and the senders waited out each `Retry-After`, so the rest were never offered.
  The lag stayed near 0.1 s, and the coordinator logged no need of more logs. The machines were crowded, with up to 39% stolen, and a fault came every 20 s. So on separate machines, only spreading by a set rate met real power cuts.
- **Saving stopped for 6.7 s just after a return to one log** (17104, 14 s after a power cut of all). I blamed a handover that came 0.25 s later. But all three replicas had lost their folds: [bug 1741](bugs/bug-1741-takeover-in-a-return-to-one-log.md).
- **A power cut damaged a run of ids,** as [it may](../docs/ids.md). The node logged an error, and counted the file against its disk. That is now only a warning.

The final reads of the first two runs took four minutes. Raw logs and verifications of a partition with 40 million events of surges wait for one worker each.

On one machine, seed 17105 tried the default policy with `--machines --tls --nodes 4 --surge 1000000`, on eight cores at a load average of 100. No node had room, so none of three surges was spread, which would have failed the run.
Its time ran out during the final reads, so it has no verdict.

## The release check

It gained a collector with faults of its own, marks, readers' and agencies' tokens, backdated budgets and their stream, the network's answers and a slow machine.
The history check already had credits, fixed budgets, and the network's listed advertisers. A hit is recorded as a post of one event, so every promise about events covers the collector too.

Each run had five nodes under TLS on eight cores, with disks that lose unsynced writes, and `KESTREL_SPREAD_ABOVE=60000`.

| Seed | Commit | Upgrade from 0.6.0 | Faults and restarts; of the collector | Events | Replays | Longest stop of saving; of fresh answers | Verdict |
|---|---|---|---|---|---|---|---|
| 1 | `3b559e66` | No | 3; 3 | 8.6 million | 3 | 0.6 s; 2.7 s | Held, but the checker wrongly expected 200 for a new token |
| 2 | `4965e846` | Yes | 15; 7 | 5.1 million | 10 | 0.6 s; 3.4 s | Passed |
| 3 | `9201d6f8` | Yes | 35, of all 21 kinds; 26 | 22.3 million | 24 | 1.5 s; 4.0 s | Passed |
| 4 | `260e0bb8` | Yes | 17; 9 | 8.7 million | 12 | 0.6 s; 2.2 s | Passed |
| 5 | `153c25b2` | Yes | 15; 7 | 10.6 million | 4 | 0.6 s; 1.2 s | Passed |

The stops leave out the time in which several machines were down. Seed 3 had 11 million comparisons, and checking it took five minutes. No node logged an error in seeds 2 to 4.

**My first version weakened the check, and a planted error showed it.** Browsers shared the light advertisers. Nobody learns when a queued hit is saved, so those hits loosened every lower bound, and a click that was
taken out of a stream went unnoticed. The other 29 plants were caught. Browsers now have an advertiser of their own. In the record of seed 4, all 30 were caught.

## New seeds, just before the release

These ran at a load average of about 40, and **not on the released code.** They had `965f9560`, [stripes' writers](steps-that-stay.md), and a change to the trials of slow leaders that was then left out.

| Run | Result |
|---|---|
| The simulator: 1,600 plain seeds from 1920000, and 400 spread ones from 1922000 | Passed |
| 230 more spread seeds with `writers.LEAST_ROWS = 1`. The others have too few events to keep a writer. | Passed |
| The fleet: 110 seeds from 1924000 | **1924012 and 1924026 failed** the count of leaders. Both ended with four machines in three zones, which is [bug 1810](bugs/bug-1810-one-zone-leads-most-logs.md). Both pass at `7432c191`, where they take another course. |
| `checks.growing --rate 50000`, on eight cores | Every count was right, and the longest wait was 0.45 s. Nothing spread at that rate. |
| The history check, seed 1920: five faults in surges, as for 1924 below | Passed |
| Seed 1921: seven disasters, as for 1925 below | Passed |

**A second reading of [bug 1840's fix](bugs/bug-1840-hold-missed-a-draft.md)** found no way past it. On three real nodes, 24 clients issued invoices while a sender's mark placed a hold. In four runs of six, the leader was then killed or paused.

| Code | Requests under way when the mark was answered | Issued all the same |
|---|---|---|
| Before the fix (`7432c191`), two runs | 46 | 25 |
| With it, six runs | 78 | 3 |

Two of the three were answered within 2 ms of the mark, and one by the killed leader's successor. That fits records that were written before the hold, but clients can't prove it.
No request that began later was issued. After `cluster confirm`, each period had one invoice, with the right total. The wait for a bucket's journal was only read, and not tried.

## On the final code

Four runs shared one machine at `a0dd136b`, with eight cores each. Each ran once, and **all passed.**

| Check and seed | Cluster | Faults | Durable events | Longest stop of saving |
|---|---|---|---|---|
| Release, 1922 | Five nodes under TLS, upgraded from 0.6.0 | 17 faults and restarts, with one slow machine and two power cuts of all; 9 of the collector | 5.4 million | 3.7 s beside one power cut in a surge, and 4.3 s for fresh answers |
| History, 1923 | Four nodes; `--plain --etcd --machines --tls` | 12: slow machines and disks, cut links and power cuts | 635,411 | 10.5 s in a power cut of all; otherwise 1.0 s |
| History, 1924 | Five nodes; `--etcd --machines --tls --surge 150000`, spread above 25,000 | 4: slow machines, a pause and a power cut, each in a surge that spread within 5 s | 5.8 million | 6.8 s in a power cut of all; otherwise 0.4 s |
| History, 1925 | Three nodes; `--etcd --faults disasters`, spread above 200 | 5: two emptied disks, all disks in turn, two lost archives and outdated metadata | 741,534 | 25.5 s, with two disks empty |

The release check held all its 54 promises, through 10 replays, 9 spent budgets, 2,746 answers of the network and 11,716 queued hits. No node logged an error in it.
It saw 16 answers that were marked stale without a fault, though they were under 3 s old. That errs on the safe side, and the cause was not traced.
The slowest recoveries took 29 s after a power cut in 1924, and 32 s after the two empty disks.

**These runs were short.** The release check had only some of its 21 kinds of fault, and its plants were not repeated. Time ended 1924 before its `kill`, and 1925 before most disasters, those of the clocks among them.
No run had a bucket or the strains. All spreading was by order or above a set rate. Nothing shows that a stripe had enough events to keep its writer.

## What no check covers

[The list](../checks/release/promises.md) marks each promise. Only Kestrel's own tests cover these:

- **After a loss:** lost and foreign marks, senders that send again, held invoices (but see above), restores, backups and accepted losses. The check shows only that faults lose no mark.
- **Reads:** `where`, breakdowns by own fields or over time, `distinct=user` and CSV.
- **Money over time:** midnight, a new currency, expired counts, previews and `undo`. Replays covered minutes, not 90 days.
- **The collector's limits:** a full or hung queue, new keys, `query` and proxies.
- **Operation:** how soon a slow machine hands over, when a stripe's writer is kept or left, the runbook under systemd, even disks, regions, retention, new secrets and certificates, and upgrades from before 0.6.0.
- **Overload's order:** who is refused first.
- **Programs:** the Python client, `import`, `export`, `consume`, `invoice issue --all`, the shippers, the dashboards and the alerts.

No run of this check saw the default policy spread a partition, or a partition gather by load.
