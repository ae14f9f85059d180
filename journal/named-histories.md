# Named histories: bugs 2010 to 2018

## The problem

A cluster that goes back uses its positions again. Marks, receipts and gateways each had their own test of whether a position was still theirs, and each missed a case.
Marks went by [pauses in log time](marks.md), but a stripe acknowledges events before its time moves. Receipts knew only skipped ranges, and gateways only the route's latest skip.

## What was built

A leader logs a `Begun` record with a random name before it writes events, if it is new or has stood still for a second. The timeline notes where each name's
events end. A home learns its stripes' names in each round. `partition/claims.py` is the one judge, and marks, receipts and gateways all ask it.

The name goes where a mark had its run. Names begin at 65,536, above every run, so marks keep their format and senders of 0.7.0 need no change.

| Option | Why not |
|---|---|
| A term and a position | A store that goes back with the disks opens the same term again. |
| A name in each term's first entry, which covers all later positions | Every takeover of an idle log would add one. A standstill would need a name before the next tick too. |
| A name before the first events, which covers all later positions | This was my first design. An idle log's ticks use the lost positions again under the old name, so the mark looks kept. A history therefore ends with its last events. |
| Names of 16 bits | Marks would stay as short, but one loss in 65,536 would be missed. |
| Remember all names | A log that stalls often would grow its checkpoint for ever. |
| Take a forgotten name for kept | That reads "unknown" as "none". A false `lost` costs only a resend. |

Names cover only events. The positions of invoices and cursors are still judged by the skipped ranges alone.

## Cost

Beside release 0.7.0, three times each in turn, on a shared machine with a load average of about 50.

| | 0.7.0 | Now |
|---|---|---|
| A mark of 1, 8 and 40 logs, in characters before its signature | 41, 127, 509 | 43, 149, 615 |
| Applying an entry of events to the timeline, in µs of CPU | 0.90, 1.55, 0.88 | 0.98, 1.71, 1.01 |
| Logs whose marks fit a consumer's commit, if each mark names one | 55 | 240 |

A term that takes events has one more small record, in the same write as its first events. Each stripe's report has about 25 more bytes, by count and not by measurement.
The whole system was not timed.

## Given up

A machine that returns to a snapshot of its memory can't know that until a clock jumps, so it goes on under the old name until then.
