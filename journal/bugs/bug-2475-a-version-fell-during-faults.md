# Bug 2475: the benchmark's delay put a stream's messages out of order

- **Found by** CI, in which `test_every_count_is_right_through_each_fault` failed once, with the seed 63126776910669: `a0 2027-01-10T20:15:00Z fell from provisional 5986 to provisional 5927`.
- **How it showed:** on crowded cores, 4 of 40 more runs failed. In three, a stream's version fell just after a closing, and the falling message was about 170 ms old. The injected delay is 150 ms.
- **Cause:** the benchmark delays a node by holding back `Socket.write`. A broadcast writes straight to the descriptor, so it passed the delay, and overtook a message that was held. A real network can't do that to one connection.
  So the benchmark's delay and loss spared most stream messages on their way to the reader, and earlier figures of freshness under those faults may be too good.
- **Wrong guesses:** I first took it for a stale read from a new leader, or a stream that resumed from too low a cursor, and listed it as a wrong answer.
- **Fix:** while a process is delayed or still holds anything, its broadcasts are sent one by one. The fault test is unchanged.
- **Test:** `test_a_broadcast_does_not_overtake_a_delayed_message` checks the wrapper alone. Then 14 runs of the fault test passed, which is too few to prove it. Nobody else has checked the change.
- **Still open:** the fourth run failed with `assert (300.2 > 350)`: the cut zone delayed readers less than the test expects. I did not trace that.
