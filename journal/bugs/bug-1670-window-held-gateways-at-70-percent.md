# When commits were slow, gateways refused events although they had time to spare

- **Status:** fixed before any release had it.
- **Found** in runs on unsteady hosts, where [gateways shed events at 55 to 75% busy](../lost-time.md). It was then reproduced in the model of one gateway, on virtual time.
- **Cause:** a gateway that is over 70% busy, and whose logs are all slow, waives their credit. Its window then did not open at all, and held what had been saved in 0.15 s.
  If a commit took longer, each window lowered the rate, and so the next window. That went on down to the floor of 3 MiB, or until the gateway was under 70% busy. So the window worked as a thermostat.
  A few slow commits were enough to start it, and it turned a delay into a loss of throughput.
- **Fix:** it opens as far as the credit that it replaces, which is 0.4 s of work. With a full core it stays at 0.15 s. That needs no new constant.
- **Test:** `tests/gateway/test_slow_commits.py`

The model's gateway gets 40 MB/s, which take 37% of its core. It spends another 40 to 60% on other work. Its leaders could save any amount, but take a fixed time for each commit.

| Saved, with commits of 0.3 s; of 0.5 s | Other work of 40% | 50% | 60% | Light senders served within a second, beside crowds that fill the leaders |
|---|---|---|---|---|
| Before | 67%; 48% | 50%; 34% | 32%; 19% | All |
| **Opening to 0.4 s: kept** | 100%; 76% | 100%; 60% | 79%; 34% | All |
| That, by the best rate of the last 3 s | 100%; 77% | 100%; 61% | 82%; 48% | **83%** |
| That, by the best rate of the last 10 s | 100%; 81% | 100%; 68% | 83%; 53% | **67%** |
| Opening to 0.3 s, by the best rate of 10 s | 87%; 71% | 67%; 56% | 60%; 43% | All |
| Opening to 0.6 s, by the best rate of 10 s, in a longer run | 100%; 100% | 100%; 96% | 82%; 69% | **None** |

Before the fix, that gateway was 71 to 80% busy in all six cases.

**A wrong guess:** I expected the cure to be a rate that can't fall quickly. By itself that gained 1 to 7 points. The best of a noisy rate is too high, so it also lengthened the queues.

It was not run on many machines, so how much of bug 1470 it explains is unknown. Commits of over 0.4 s are [bug 1671](bug-1671-credit-follows-slow-commits.md).
