# Large imports beside live events (bugs 1400 to 1403)

A model that wrote none of the code tested [bounded jobs](jobs-within-memory.md) on three real nodes with imitated caps on memory. The machine had a load of
15 to 115 on 32 cores, and each figure is one run.

## Bug 1400: an import of large events had live events refused

80,000 late events of 60 KB were sent beside 20,000 live events/s, under a cap of 1,280 MiB. 59 of 1,485 live requests were refused, nearly all for `credit` once the backlog was large.

Only the live part of a backlog should cut credit. That part was estimated from the *number* of late events, and these were few. Gateways then blamed
the advertisers with the most events, which were the live ones. Earlier runs had either short late events or almost no live ones.

The late part is now in bytes. The same run had 0 of 1,144 live requests refused.

| Option | Why, or why not |
|---|---|
| Share out each entry's size by number | Not enough: a gateway puts late and live events into one entry. It is used below a backlog of 192 MiB, where the answer doesn't matter, so a healthy partition pays nothing. |
| Add up the late records' lengths | **Chosen** above that backlog, for mixed entries. It decompresses nothing. |
| Cut credit only above the point where late events are refused | One advertiser's live overload would again cost everybody their late events. |

A spread partition's home still shares out by number, since a round tells it no more. Its credit is for clicks only. Each stripe weighs its own events.

## Bug 1401: a killed audit was repeated unchanged

While compaction was busy, three kills of an invoice's check ended in 503, `the files were replaced`. `read_files` turned any error into `Superseded` if one of the
job's files had been merged meanwhile, so the task was not halved. A kill is now always reported as a kill.

## Bug 1402: sorting multiplied the files of an unsorted backfill

Under a cap, one rewrite holds a single scattered archive of large events. Each job took only one rewrite's worth, and wrote a file for each period of eight days:
eight files for one. Every step searches all of them for copies of its late events, which was 83% of the step worker's time.

A job now sorts up to 16 rewrites, and joins the pieces of each period without decoding them. It holds no more memory than before.

| At about 300,000 events of 60 KB, scattered over 60 days | Before | After |
|---|---|---|
| Archives on a node's disk, replaced ones included | 5,101 | 1,108 |
| Seconds | 394 | 247 |

**Wrong guess:** that this would make the import's time linear. Joined pieces keep their row groups, and a step probes the filter of each group whose minutes
it touches. Rewriting the pieces would leave an eighth of the groups, for twice the compaction's CPU. That was not built.
A run of a million had sent 850,000 after 1,169 s, and reported no more before its time limit, **so it never finished.** Each 50,000 took 25 s at first, and 172 s at last.
The largest node took 792 MiB of 1,280, nothing was killed, and none of 10,219 live requests was refused.

## Bug 1403: windows that waited behind an import had all events refused

40 million late events of one advertiser, all in one minute, were imported under a cap of 1,024 MiB. Each late event is looked for in every row group near its
minute, so steps slowed to about 30,000 events/s. A backlog of 1 GiB then takes over ten minutes, and a closing waits behind it. At 600 s all events were refused.

Refusing live events closes no window sooner. While most of the backlog is late events, that wait now refuses only late ones. The same cluster, restarted
with the fix, took live events at a wait of 600 to 626 s.

**Still open:** the slow steps themselves. Heavy live traffic behind such an import would fill the backlog's 2 GiB, and be refused for that. This comes from
reasoning, and was not run. A limit on late events by the time that their backlog needs would prevent it. The probe, 70% of a step, could also stop at a key's first missing bit.

## What held

| Run | Result |
|---|---|
| 1.5 million clicks and 12,000 of 60 KB, a fifth sent twice. 6 steps, 12 compactions, 9 replay jobs and 13 audit jobs were killed. | Counts by campaign, the invoice, the preview, the credit, invoice checks and audits equalled the model's. 0 of 1,352 live requests were refused. |
| 600,000 impressions and 20,000 of 60 KB, spread over three stripes, under 1,024 MiB. 30 jobs were killed. | The same. 0 of 390 were refused. |
| All three nodes killed with 17 million late events in the backlog, under 1,024 MiB | The leader's fast path took 1.5 s, and the standby's 90 s, since it is paced. All 40 million were counted, replayed with a view and audited. The largest node took 671 MiB. |
| 12 million events in one minute, then a replay with a view and an audit, under 1,024 MiB | The largest node took 508 MiB. 0 of 1,138 were refused. |
| 50,000 live events/s under 2,816 MiB. The step worker was killed six times. | Closed to exact took 0.24 s before, and 0.26 and 0.21 s after. The first of these windows was nearly empty. |

An audit or an invoice's check that is killed at the least scale fails with 503, and succeeds when it is repeated.
