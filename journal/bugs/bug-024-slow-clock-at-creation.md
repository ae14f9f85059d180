# One slow clock at a cluster's creation stopped partitions

**Found by** a model that tested ageing clusters. With one of three clocks 30 days behind, some partitions refused all events,
also after it was set right.

**Cause.** A first term opens as soon as one follower has answered. Of two clocks, log time takes the earlier, which is
harmless while the log has a time to stand on. An empty log began 30 days ago, and the two right clocks then looked like a long gap.

**Fix.** An empty log takes no time while its clocks are over 10 minutes apart, which is the gap that is followed without question.
The third replica's answer settles it. Demanding agreement within a second was rejected on paper: a cluster whose clocks all
differ a little works today, and would never have started.

A partition that is already stuck needs `--trust-clocks` once, as its status says.

**Tests.** `test_one_slow_clock_at_the_creation_stops_nothing` in `tests/simulator/test_clocks.py`, where 11 of 12 seeds failed
before, and one in `tests/log/test_logtime.py`.

The simulator's random stories now also begin with one clock a month wrong, in a fifth of the seeds from 1,000 on. It still jumps
*most* clocks only once each log holds a time: replicas that start on empty logs have nothing to compare those clocks with.
