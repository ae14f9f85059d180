# Bug 912: the simulator could not check dashboards beside its upsets

A model ran `python -m tests.simulator --upsets mixed --serving`, which no test did. Eight of the first nine seeds failed. These were faults of the checker:

| How it showed | Cause | Fix |
|---|---|---|
| `TypeError` | A stream's check added up `types` like a count. | It counts the added types' events. |
| "One version, two answers" | The checks for sums ended before the last polls. The oracle compared a window with its own copy, from which `types` was removed. | They last until the end. |
| "A window went back" | Dashboards knew nothing of accepted losses. | They discard a lost cursor when told. One that sends a lost cursor and is not told fails the run. |
| "A healed gateway did not answer" | The story `lasting` never heals. | The last check heals first. |

An answer at a lost cursor is not recounted, since the oracle has dropped those records. My first version ended that range when the home resumed, and seeds 96 and 98 then failed.
It goes on until a round notes what the stripes have dropped.

The sweep then found [bug 911](bug-911-answers-passed-over-forgotten-stripes.md). `tests/simulator/test_upsets.py` now runs dashboards beside two stories, and plants a gateway that accepts lost cursors.
