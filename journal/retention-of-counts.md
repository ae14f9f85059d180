# Counts that outlast their raw events

## The problem

One retention covered both. So a network could keep users' addresses for 30 days, or reports for 13 months, but not both.

## The decision

A timeline has two floors. `floor` stays that of the raw records, and `counts_floor` is the same minute until an operator sets
`--counts-retention`. Answers call them `raw_floor` and `floor`. About 200 lines named the floor, and each had to choose:

| By the floor of the counts | By the floor of the raw records |
|---|---|
| Blocks, spans and versions, the lists of emptied and erased windows, replay notes | Archives, indexes, block lists, strays in the bucket, salvage |
| Counts, views, streams, the feed and its cursors, spend, the list of advertisers | Late events, replays and undos, audits, breakdowns, the raw log |
| Dating rates, and moving uninvoiced days into the books | Verification, evidence, `recountable`, the warning about uninvoiced traffic |

Most of the mechanism existed. Billed periods already kept their blocks below the floor, so a staged replay already kept its
counts of expired minutes, and lost blocks there were already known to be beyond rebuilding. Each such rule asked whether the
partition had books. It now asks `counts_outlast`.

## The options

- **Rename `floor`, and let it mean the counts'.** That matches the API. But a place that was overlooked would then accept an event, or
  replay a minute, without its raw records, which gives wrong counts. As it is, an overlooked place answers 410.
- **Let the counts' floor trail the other by a fixed distance.** That needs no new field, and inherits the limit on how fast a
  floor may rise. But after retention is raised from 30 to 100 days the raw floor stands still for 70, and the counts would
  overstay by as much. So `Expire` names both floors, and either may stay.
- **Keep only the books' days.** They are far smaller, but have no minutes, views or advertisers without rates.

## What needed care

- **A replay can switch minutes whose records have expired.** Their versions had never had to rise, since nobody could read them.
- **A given-up block** was forgotten when the raw floor passed it. Its minutes would then have read as complete, with zeros.
- **A lost block held back expiry,** so that it could be rebuilt. Between the floors that helps nothing, and kept addresses.
- **My fix for that went too far.** It let the counts' floor pass such a block as well. If the loss was accepted and not yet marked, as when
  a neighbouring block was still lost, the minutes were then invoiced as empty. A reader of the code found it. Only the raw floor moves on now.
- **A backup's update could drop the last copy of a given-up block,** since the guard looked only at absences, and a block's ends within seconds.
  The same reader found that. It had mattered little while blocks could be rebuilt. The guard now also looks at the erased minutes.
- **That guard ended too soon.** The erased minutes are forgotten at the counts' floor, although invoices still need such a block. So after a cut
  an update dropped its last copy without a word. The guard now also looks at the `incomplete` minutes below that floor, which are never forgotten.
- **Block lists** hold addresses, and stayed as long as the schedule did. They now go with the raw records.
- **An expired order** keeps its notice, which invoices and the page still quote.

`tests/measures/test_simulated_retention.py` reads every minute to the end, while retention is cut and raised, replays run,
files are lost and nodes fail. Seeds 0 to 47 passed, half of them on spread partitions.
`tests/measures/test_outlasting.py` does so on real nodes, plain and spread, against the model: a staged replay and late events across the cut, its undo, a takeover, the feed,
adjustments, a block that is put back, two that are given up one after the other, a cut meanwhile, the backup and a restore. It showed the third fault above.

## What remains

- A view's keys stay as long as the counts. The contract bars `user`, `ip` and `user_agent`, but a field of the user's own can be
  personal too, and after the raw floor no replay can remove it. Compaction could drop a named view's spaces from old blocks.
- Counts stay on the nodes' disks. With views they can be most of what is there, and only archives go to the bucket.
- An invoice reads each earlier invoice's period again until its counts have expired. That is 13 months of roll-ups and not 3,
  and was not timed.
