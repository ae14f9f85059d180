# Spreading a partition over stripes

`docs/stripes.md` describes the protocol. This page says why it is so, what was measured, and what is left to do.

## The problem

A cluster's partitions are fixed when it is created, and one core leads each. On 24 machines, release 0.4.0 saved 6 million events/s without skew, but only
1.1 million with half of the events in one advertiser. The limit is the hottest partition's loop and its step.

## The choice

An advertiser keeps its partition, the *home*. Impressions go by id to further logs, and the home gives every event one of its own positions.
So all that reads a timeline (serving, invoices, the feed, replays, backups) needed almost no change.

| Rejected | Why |
|---|---|
| Split partitions by range | One advertiser would have several timelines, so no integer cursor and no single switch. |
| Choose the log by the event's minute | A resend with another time would reach another log, and count twice. |
| Stripes that judge events only after the home has ordered them | It needs no barriers. But an acknowledgement would wait for two commits, and the home's replicas could not apply a round without the stripes. |
| Stripes that close windows by their own clocks | It needs no `Announced`. But the fastest clock would stall its stripe's rounds until the slowest caught up, every minute. |

These were reasoned, not built.

## Where the first design was simplified

The first design made a barrier of every record that changes a verdict, and had stripes count as a partition does. Four changes removed most of that.

1. **A stripe counts a stretch when it is gathered, not when it is saved.** Without clicks there is no cap, so a count depends only on the event, its
   verdict and the rules. The home sends the rules with its question, and `Gathered` is void if they have changed. So epochs, suspensions and lists need no
   barrier, a stripe's log has only two kinds of record, and its standby counts nothing. Custom rules are tried at the same moment.
   The price is that a stripe's leader decodes each entry twice.
2. **Every replica of the home keeps the sum of the stripes' counts, and checkpoints it.** The design kept that sum in a file, which could be lost. Now a home
   builds its fold alone, so nothing can deadlock between a home and a stripe that both lack one. The home's own fold counts only files without a `share`,
   also after the stripes have ended.
3. **Exact counts of stripes come from their Parquet files** (`count_striped`). The same job serves closings, new rules, restores and losses. A stripe's
   slow path keeps only ids, so a resize hands over no counts. The price is a later closing: 2.3 s at 1.6 million events/s.
4. **An `identity` plugin gathers the partition,** where the design refused the order with 409. That check could have raced with a resize.

Two more were not in the design. A stripe's log begins at the home's position of `Planned`, so receipts keep their format and still can't be confused after a
restore. And a stripe's log time is its home's (see below).

Lost files need no barrier either. A stripe that hears of one late admits events that the next step holds, as a partition's own log already may.

## What went wrong

| Fault | Found by | Fix |
|---|---|---|
| A stripe took events between writing its copy of the draining barrier and applying it. They were acknowledged, and then deleted with the log. | 1 seed of about 220 | A barrier binds once it is written. |
| Stripes that opened just after a closing fell due began with the window closed, and the home had not closed it. | 2 seeds of 214 | They begin with the home's closed windows. |
| The home deferred late clicks while a stripe's amendment carried the window's `through` past them. | 11 of 32 seeds that defer | A spread partition doesn't defer. |
| A stripe that was created while most clocks were a year ahead kept that log time. | 7 seeds of 128 | `HomeClock`. It also replaced two special cases in admission. |
| One lost reply stopped all rounds for 5 s. | 1 seed of 12 | The home asks again after 1 s, and the stripe shares one answer. |
| After a restore, a poll showed an open window as empty for 0.8 s. The cache asked whether counts were known only if a file was absent. | An old cluster test, run with `tests/spread.py` | It always asks. |
| After `trust-disks` on a stripe, an old cursor got lower counts and no error. | A script on a real cluster | The home gives up the positions that showed the lost events. |
| An archive whose lost index was rebuilt lost its `share`. Its stripe then did not see it, and late resends counted twice. | A review of the code | The copy keeps the share. |
| A finished part that waited ten minutes for another could be collected as garbage, and then published. | A review of the code | The home protects it until the step ends. |
| On saturated loops, gathering fell behind saving. Counting yielded after each megabyte, and each yield cost a whole turn. | The run at 2.8 million below; the cause is inferred | It no longer yields. |

The first guess for the hash was one word of the id's existing 128-bit hash. Within one advertiser that would confine a word of every key to a part of its range,
and the tables and filters index by those words. The two words are mixed instead.

## Measurements

`benchmarks/stripes.py`, on one quiet machine with 32 cores: 9 nodes, one partition, 2,000 advertisers, half of the events in one, and 500 events in a request.

```sh
python benchmarks/stripes.py --over 8 --rate 1600000 --nodes 9 --senders 900 --batch 500 --streams 200 --queries 5 \
  --whale 0.5 --advertisers 2000 --no-replay --history 0 --give-up 10s --duration 40s
```

| Logs | Offered a second | Saved | Freshness, median and p99 | Closed to exact | Nodes' loops |
|---|---|---|---|---|---|
| 1 | 1.6 million | 0.62 million | 25 s, 58 s | 19 s | 5.6 cores |
| 8 | 1.6 million | All | 0.34 s, 0.92 s | 2.3 s | 6.7 cores |
| 8 | 2.8 million | 1.71 million | 16 s, over 100 s | 9 s | 8.3 of 9 cores |

After counting stopped yielding:

| Run | Result |
|---|---|
| 2.2 million over 8 logs | 2.15 million saved and none refused. Freshness p99 1.7 s and rising, with the loops at 8.2 of 9 cores. |
| 1.2 million over 8, with two changes of rules and a killed node | None refused. Freshness p99 0.55 s, and 1.5 s in the worst 10 s. New rules took 3.2 s. |
| 600,000, resized from 1 log to 6, 3 and 1 | The resizes took 12.5, 6.7 and 5.0 s. Their worst 10 s had a freshness p99 of 3.3, 1.1 and 7.0 s. The longest pause was 3.6 s. |
| 1.4 million on one log, spread by load | **A pause of 19 s.** Some events were given up after 10 s, and the rest had not quite caught up after 60 s. |

The target for a pause is 3 s. In the last run the home was overloaded, and during the pause it still decoded every event in order to refuse it. That probably starved the step that ends the pause.
Gateways now send impressions to the new stripes from `Drained` on, where they wait. [Bug 392](bugs/bug-392-resize-pauses-too-long.md) has the rest.

With 15 nodes on one core each, 1.1 million events/s and half in one advertiser, three runs over 6 logs had a freshness p99 of 252 to 262 ms. Release 0.4.0 had 194 and 198 ms, and collapsed in its third run.
Spreading cost 5.4 cores in the nodes against 4.2, and 1.8 GiB more memory.

All the others are single runs, and every count was right in each. In the overloaded rows, freshness includes resends. Each node is also a gateway and holds about three replicas,
so above 2 million the limit is the nine loops.

Adding up one round of 16 stripes took the home 4 ms with 100 campaigns, and 29 ms with 5,500 rows from each stripe (on a busy machine). So rounds are spaced to keep that under a quarter of the loop.

## What exists

| Where | What |
|---|---|
| `timeline/stripes.py`, `effects/stripes.py`, `effects/following.py` | All state and all decisions. Pure. |
| `fastpath/stripe.py`, `striped_counts.py` | A stripe's fold; the home's sums |
| `stripes/` | Rounds (`gathering`, `reporting`, `rules`); resizes (`resizing`, `survivors`); ids for new logs (`warming`, `inheriting`, `loading`, `tails`, `sharing`); `recounting`, `compacting` |
| `control/effort.py`, `spreading.py` | [Spreading by load](spreading-by-load.md) |
| `slowpath/parts.py` | A step's parts and their join |
| `archive/refold.py` | Inheriting ids from earlier logs' runs and archives |
| `partition/receipts.py`, `rounds.py`, `home_clock.py` | Receipts, readers' waits, a stripe's time |
| `counting/routing.py`, `ingest/spreading.py`, `cluster/layouts.py` | Routing |
| `python -m tests.simulator --spread` | Random resizes under all faults. `merging.py` is the oracle's part. |
| `python -m tests.simulator --going-back` | A home's or a stripe's disks go back amid resizes. |
| `tests/simulator/test_stripes.py` | Ten planted bugs, a failure at each move of a resize, and accepted losses |
| `python -m pytest -p tests.spread FILES` | Any cluster test, with every partition on two logs |

Six tests once failed under `tests/spread.py`. [Bug 567](bugs/bug-567-spend-listed-a-vanished-campaign.md) traces each.

## Seeds

| Flag | Seeds | Code | Result |
|---|---|---|---|
| `--spread` | 10000 to 10099 | `49a5efef` | Passed |
| `--spread` | 11000 to 11124 | `c96644e3`, before it was rebased | One never settled: [bug 400](bugs/bug-400-suspended-leader-taken-for-stuck.md) |
| `--spread` | 12000 to 12199 | `c5359a59` | Passed |
| `--going-back` | 0 to 44 | `582063f4` | Passed |
| `--going-back` | 100 to 124 | `2e563ae9` | Passed |

Since [the step left the pause](resizing-without-a-step.md):

| Flag | Seeds | Code | Result |
|---|---|---|---|
| `--spread` | 500 to 699 | Drafts of `31eb26e6` | Passed |
| `--spread` | 20000 to 20299 | `c9d8ddb7` | Passed |
| `--spread` | 30000 to 30299 | Before `f4b695b4`, with eras that retire slowly | 30044 failed in the simulator's own lookup of a route. |
| `--spread` | 40000 to 40274 | `dd87fd98` | 40098 raised in a part whose stripe's leader had stopped leading; that is fixed. 40066 found [bug 403](bugs/bug-403-invoice-waits-on-a-closed-replica.md), which is fixed too. |
| `--going-back` | 1000 to 1974 | The parent of `f4b695b4` | Passed |

Before the release, 5,400 seeds ran with `--spread`, in batches of 200, each on the newest commit:

| Seeds | Code | Result |
|---|---|---|
| 20000 to 21199 | `4b221556` to `f2f1771d` | Passed |
| 21200 to 21999 | `495dc7e8` to `5839ba70` | 21306, 21443, 21678, 21800 and 21966 met [a regression](bugs/bug-480-a-backlog-deposes-every-leader.md). 21734 found [bug 455](bugs/bug-455-a-new-term-drops-unreadable-entries.md), a loss. |
| 22000 to 22799 | `039d72e4` to `821b8d4d`, with the first fix | Passed |
| 22800 to 25399 | `4eb9bfad` to `8f9f78b6`, with both | Passed |

Each failure was traced on its own commit, or on one where it still failed. Those six seeds pass with both fixes, and so do 30000 to 30099 with `--going-back`.
So the final protocol has passed about 2,700 seeds, and not the aim of 5,000. One loss in 5,400 seeds suggests that more would find more.

A seed's time is spread thinly over some 200,000 calls, most of them the log's protocol for ten rounds a second. Lighter handles in the loop, logs that don't scan their entries and rarer garbage
collection took three seeds from 43 s of CPU to 32, with the same histories (one run each, on a busy machine). Fewer rounds would save more, but would test other timings than the real ones.
A later profile was flat too: no function took over 2.5% of a seed's 8 to 10 s. So 5,000 seeds need about 12 core-hours.

## What is left

In order of importance.

1. **An overloaded partition takes seconds to spread.** See [resizing without a step](resizing-without-a-step.md).
2. **A first spread after a long run.** Each of the first stripes still takes all runs of the partition's own log: 4 GB at 250,000 events a second. It has not been measured, and may take a minute.
   It is no part of the pause. See [giving new stripes their ids](warming-stripes.md).
3. **A return to one log has a step in its pause.** Late events that need the bucket, or a worker that hangs just then, make it as long as that step.
4. **A spread partition can't defer late events,** so a slow bucket delays its closings by up to 20 s. `Timeline.deferred` would have to become a list, with all parts deferring together.
5. **More seeds.**
6. **A home that loses the record of a step** loses the events that its stripes dropped for it, although the files may still be on their disks.
7. Small ones. A stripe's new leader compiles long lists before its first answer. A read that waits for a stripe can't say which one, since a home's silence carries no cause; status does.

[Growth on many machines](growth-on-many-machines.md) has the limits of steady throughput, and [the catalog](full-size-catalog.md) those of files.
