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
Gateways now send impressions to the new stripes from `Drained` on, where they wait. **That change has not been measured.**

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
| `stripes/` | Rounds (`gathering`, `reporting`, `rules`), `resizing`, `warming`, `recounting`, `compacting` |
| `slowpath/parts.py` | A step's parts and their join |
| `archive/refold.py` | Inheriting ids from earlier logs' runs and archives |
| `partition/receipts.py`, `rounds.py`, `home_clock.py` | Receipts, readers' waits, a stripe's time |
| `counting/routing.py`, `ingest/spreading.py`, `cluster/layouts.py` | Routing |
| `python -m tests.simulator --spread` | Random resizes under all faults. `merging.py` is the oracle's part. |
| `tests/simulator/test_stripes.py` | Ten planted bugs, a failure at each move of a resize, and accepted losses |
| `python -m pytest -p tests.spread FILES` | Any cluster test, with every partition on two logs |

Under `tests/spread.py`, these tests fail because they assume one log:

| Test | Its assumption |
|---|---|
| `test_a_lost_archive_is_put_back_from_a_backup_and_another_is_given_up` | A step writes one archive. |
| `test_compaction_replaces_objects_and_leaves_all_others_alone`, `test_a_copy_of_a_running_cluster_deletes_none_of_its_objects` | Nine small archives are enough for a merge. (By reading; they now lie in two shares.) |
| `test_a_partition_that_went_back_before_a_list_takes_its_rules_again` | One `trust-disks` is enough. |
| `test_a_table_follows_late_events_replays_and_takeovers_and_is_told_of_a_restore`, `test_the_log_is_whole_and_in_order_across_archive_and_tail` | Different ids keep the order of their request. |
| `test_a_spend_cursor_learns_from_a_new_leader_that_a_campaign_has_vanished[True]` | A vanished campaign is absent from a first poll. It is listed with 0.00; the cause was not traced. |

## What is left

In order of importance.

1. **Many machines.** Nothing above was measured on more than one, or with default windows. Expect these limits, in this order:
   - A new stripe copies *all* runs of the log before it, to its leader and its standby: 13 bytes for each id of the last 17 minutes. Cutting runs by share would divide that by the number of stripes.
   - A read waits for a round that begins after it, so for up to two rounds. Rounds don't overlap.
   - A step waits for its slowest part. Then the closing's count, the home's part and the commit follow in turn, while the stripes' workers are idle.
   - The home's leader alone plans replays, uploads to the bucket, and tries new custom rules on the open windows. A replay task reads all shares of its minutes.
2. **The catalog.** Shares are never merged, and every file is in the home's checkpoint. Ten times the standard load for 100 days would be about 940,000 files. Merge old archives to a larger size, and
   move closed days' lists into files.
3. **The pause of a resize** ([bug 392](bug-392-resize-pauses-too-long.md)) misses its target under load, so spreading by load must stay off. Measure it again first. If the backlog is still the cause, let the home refuse impressions gradually before `Drained`, and
   give its step priority. Events that reach an old log are refused; the gateway could divide them again.
4. **Returning to one log rebuilds the home's fold,** and reads wait for that. The home could inherit ids beforehand, as a planned stripe does.
5. **`trust-disks` is needed for each log.** If it takes a home back to before a resize, the newer stripes are deleted with their unarchived events, although their disks are sound ([bug 391](bug-391-home-goes-back-before-a-resize.md)).
6. **A spread partition can't defer late events,** so a slow bucket delays its closings by up to 20 s. `Timeline.deferred` would have to become a list, with all parts deferring together.
7. **Very many rows** ([bug 393](bug-393-new-view-of-many-campaigns.md)). With 1.2 million campaigns in a minute, a new view took 50 s on a busy machine, and status said that the home's nodes had failed repeatedly. This was not traced. `Recounted` and the checkpoint handle a whole
   minute's rows, or more, in one turn of the loop.
8. **More seeds.** The aim is 5,000. Since the last fault that a seed found, 353 have run and passed, 79 of them on the present code. A seed takes about 7 s of a core, since a round is a commit.
9. Small ones. A stripe's new leader compiles long lists before its first answer. A read that waits for a stripe can't say which one, since a home's silence carries no cause; status does. `kestrel cluster set` can return a moment before the stripes have a
   longer retention. Serving processes never forget the routes of ended stripes.
