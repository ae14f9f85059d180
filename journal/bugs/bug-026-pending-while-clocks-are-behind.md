# Pending events were not counted while the clocks were behind

**Found by** a model that tested ageing clusters. After all clocks stepped back by 30 minutes, late events were accepted, and
were still pending a minute later.

**Cause.** The slow path timed its steps by log time, which stands still until the clocks reach it.

**Fix.** A step is also due when as much real time has passed since the last one. Counting clock ticks in the log instead was
rejected on paper, since a busy leader writes none.

**Test.** `test_late_events_are_counted_while_the_clocks_are_behind` in `tests/simulator/test_clocks.py`.
