# Bug 535: after `trust-disks` on two machines, a spread partition refused all impressions

**Found by** a model that wrote none of the code. All 164 requests in 90 s got 429.

**Cause.** Broken stripes take no events until they are replaced, and new stripes are placed only on three machines.

**Fix.** If no new stripes are ready 10 s after one broke, the partition returns to its own log, which needs two machines. It is spread again as soon as it can be.
That covers every reason for which new stripes may not come, such as [a lost quorum](bug-537-planned-stripes-wait-unseen.md).

The partition then has a plan that is not placed, perhaps for days. A second `trust-disks` would have had it open those stripes, in case they held events, and wait for them for ever.
So a set that has no routes is not taken for forgotten. And a plan that is replaced while impressions are refused now always leads to one log.

| Rejected, on paper | Why |
|---|---|
| Place stripes with a dead machine as their third replica | It mends only this one reason. |
| Always return to one log | A large partition would load all its ids on one node, though new stripes are usually ready sooner. |

**Cost.** Impressions wait those 10 s. A partition whose new stripes need longer to warm takes the detour needlessly.

**Test.** `test_one_log_takes_the_impressions_while_broken_stripes_cannot_be_replaced` in `tests/simulator/test_recovering_stripes.py`.
