# Previewing a staged epoch whose rule hangs held up amendments

**Found by** a model that tested exact counts.

**Cause.** A preview needs served and staged blocks with the same records. It got them as the switch does, by holding the slow
path during its last round, and that round tried the staged rule on new events.

**Fix.** A preview notes the served blocks and the archive's end, and stages up to that position while the slow path goes on.
The switch still holds it, but by then the leader screens late events as they arrive.

**Cost.** The last round runs at a replay's priority, so a preview on a busy machine may take longer.

**Test.** `test_late_events_are_counted_during_a_slow_preview` in `tests/simulator/test_activation.py`. Its first version delayed
every task by 20 s and never ended, because the simulator cuts calls off after 5 s.
