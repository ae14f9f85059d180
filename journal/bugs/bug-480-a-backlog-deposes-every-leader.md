# Bug 480: a backlog with views deposed every leader of a spread partition

**Found by** a model that read the code. On eight nodes, a partition had three stripes, a sum, and views by country and device, by publisher and by city.
Its home had no quorum for 8 s, in which the stripes saved 900,000 events of 1,600 advertisers. 100 s later its answers were still not fresh.

**Cause.** A round took up to 64 MiB of events from each stripe, however many rows they made. The home adds those up in one turn of its loop. It fell silent and was replaced before it
could log the round, and the next leader asked for the same stretches. This is the CPU time for four such stretches, on a busy machine:

| Counted | Each stripe | The home's sum | Its size | Applying it |
|---|---|---|---|---|
| Campaigns | 0.07 s | 0.02 s | 0.1 MB | 0.01 s |
| Also a sum and one view | 0.23 s | 0.45 s | 3.3 MB | 0.64 s |
| Also two more views | 2.6 s | 10.6 s | 26 MB | 7.0 s |

**Fix.** The home tells the stripes how long a stretch may be. It scales the last round's longest stretch so that the counts would take 2 MiB, and a new leader begins small.
Campaigns alone still reach 64 MiB. Under custom rules a stretch has 4 MiB at most, which is what one log screens at once.

A second trap lay beside it. The home gave up each call after 1 s, so an answer that needed longer to travel never arrived. We first doubled its patience, up to 4 s. Then a question
that was lost just before a network healed held up readers for 4 s more, and the simulator's seeds 21306 and 21443 failed. Now it asks again each second, and each call goes on for nearly 4 s.

| That story, on 14 cores at a load average of 90 to 160 | Fresh again after | Changes of leader, in all four logs |
|---|---|---|
| Before | Not in 100 s | About 50, 95 and 110 |
| After | 26 and 42 s, with the right count | 1 to 5, in five runs |

The other runs have no time, since the script's read was malformed.

| Option, weighed on paper | Verdict |
|---|---|
| A smaller fixed stretch | Plain counts gain from long stretches. And no one size suits both 2 stripes and 64. |
| Divide it by the number of views | A view's cost depends on its keys. Millions of campaigns cost as much without any view. |
| Add up in slices | Every replica still applies the record in one turn. |

**What remains.** A sudden change of traffic or views can make one round too large. That may cost one takeover. The tests are in `tests/simulator/test_stuck_rounds.py`.

Two things beside it are open:

- The home's checkpoint holds every stripe's counts for the open windows. With views of many keys, that may be hundreds of MB. This is an estimate.
  In the story above, new rules needed 68 s to take effect.
- A stripe's leader that lacks the plugin of an epoch that hasn't begun keeps its stripe. The counts go on, but the epoch waits until that node has the plugin.
