# Bug 1591: logs moved between machines that were all slow alike

**Found by** a model that wrote none of the code, by trying more shares and slices in the fleet simulator than the tests had.

**Cause.** A follower states its pace over the last 0.35 s. If all machines stop for 0.1 s about three times a second, one of them now and then looks well just as the leader looks its worst.
The leader's usual loss did not prevent this, since it leaves out the times at which the leader suffers. Once, all three logs ended on one node.

**Fix.** An heir must not have stated a loss of a fifth within the last second. A follower that was well all along delays nothing.

Handovers of three logs in 60 s, with all three machines slow, one seed each:

| Share lost | Slices, s | Loop busy | Before | After |
|---|---|---|---|---|
| 0.3 | 0.1 | 0.8 | 2 | 0 |
| 0.3 | 0.1 | 0.4 | 8 | 0 |
| 0.3 | 0.15 | 0.8 | 11 | 0 |
| 0.4 | 0.2 | 0.8 | 3 | 0 |
| 0.2 to 0.5, three more | 0.05 to 0.25 | 0.6 to 0.8 | 0 | 0 |

**The price.** If a leader's only sound follower has only just recovered, the handover comes up to a second later. That made some handovers of `benchmarks.noisy` late.

**Later** the rule was replaced: a follower states no less than its mean loss over the last second. The same tests pass. See [lost time](../lost-time.md#the-third-version).

**Open again.** The test's two seeds were lucky. An unrelated change (bug 1018, by bisection) made seed 0 fail, so I ran seeds 0 to 23. A log moved in 10 of them with 0.7.0, and in 3 with the code of that day.
So the fix made it rarer, and no more. No count is affected.

**Fixed in 0.8.0** by [one decider for leaders](../one-decider-for-leaders.md). No single moment decides any more: a leader's excess over its heir must add up. The test has its first seeds again, and seed 0 fails without the fix.
