# Bug 2260: a fast sender's refused events passed for a crowd

**Fixed.** Found by a model that wrote none of the code, in the fix of [bug 2021](bug-2021-backlog-taken-for-wrong-clocks.md). No release has its first route.

**How it showed.** All nodes were three hours ahead, five senders had the right time, and a sixth was 150 s fast. After 150 s, log time leapt to the sixth, and future minutes turned exact.

**Cause.** Refused times were remembered until log time passed them, so a steady fast sender left a trail without holes. When the right time reached its start, log time walked all of it.
My test had an offset of an hour and ran for five minutes, so it never got there.

**Fix.** Only times that were new in the last 20 s count as a crowd's. An event that is sent again doesn't make its time new. An old time hides no event that keeps a pace, or the live events would fall silent as they passed through the trail.
My first try let a resent event continue the live pace, which put log time a second ahead. The simulator caught that.

**A second route,** which 0.7.0 has too: senders that came only after the probation had no pace for 3 s, and log time leapt to the newest event. Now the first time that is heard stands in for a clock during 6 s.

**Cost.** Once after a long stop, a backlog waits up to 6 s at its first hole. `test_log_time_follows_a_backlog_through_a_gap` now allows for that.

**What remains.** If the fast sender is the very first to be heard after the probation, log time follows it. It can't be told from a lone sender's backlog, whose first event must be saved at once.
A sender that is under a minute and a half fast can be taken for part of the crowd, which closes no future minute under the default lateness.

**Test.** `test_a_fast_senders_trail_closes_nothing_once_the_right_time_has_reached_it` in `tests/log/test_logtime.py`.
