# An outside check of 0.6.0

**Problem.** The last check of clients' records covered about a fifth of the promises, and judged times by eye.

## The record

A model that wrote none of the code made fourteen runs on `f2a322f6`, with checkers that import nothing of Kestrel's. They caught all 19 errors that were planted in a record.
The runs had power cuts, second crashes, cut links, resizes, expiry, and spend through a real midnight. Three combined spreading, views, sums, TLS, replays and a rolling upgrade from 0.5.0.

It found bugs 751 and 761 to 763, and no other loss or wrong count. Its combined run was repeated after the fixes, and found only [bug 770](bugs/bug-770-view-read-waits-for-paused-workers.md).

| Coverage | Promises |
|---|---|
| Whole | Durability, outcomes, versions, cursors, staleness, exact counts, activation, spend, the feed, upgrades, and the times of waits and reads |
| In part | Invoices, tokens, status, views, spreading and TLS |
| None | Floods, wrong clocks, regions, plugins, spreading by load, the bucket, backups, pages, the client and the connectors |

Two other models tested the clients and the operator's tools with cases of their own, and found bugs 740 to 742, 750, 760 and 764 to 767.

## The history check's floods

These ran on `0bda8502`, at a load average near 115, so a missed time says little. Every answer was right.

| Seed | Result |
|---|---|
| 11205 | **Failed** `quick refusals` 62 times, with 429s after 1,024 ms among them, and `overload ends` once |
| 11301 | Passed |

## Leads

| Lead | State |
|---|---|
| The feed and spend differed from the counts after an upgrade. | The checker had raced a replay. They agreed whenever the counts stood still. |
| Spread partitions gave stale answers or 503 for up to 25 s, at a load over 100. | It resembles bug 461, and came before that was narrowed. |
| Nothing was saved for 6.7 s when a leader was cut off just after a return to one log. | Seen once |
| With one holder frozen, `accept-loss` timed out after 90 s, and blamed the leader. | Fixed: [bug 822](bugs/bug-822-accept-loss-and-a-frozen-holder.md) |
| A five-day-old archive had not left the stores for history nodes after 400 s. | The script left its stores the `history` role too, so they could be chosen. Without that role, the file was on three history nodes after 181 s, and off the stores after 245 s. |
| Under constant resizes and faults, a replay showed no progress for 230 s. | Starvation, by all signs. The same run took 215 s for a replay at a load average of 130, where workers at idle priority ran for 0.5 s and waited 23 s for a core, and each new leader began the comparison again. With resizes alone, 18 simulated replays took 2 to 21 s. |
