# Bug 552: late events went on waiting for an index that was back

**Found by** a model that wrote none of the code. 90 s after all machines had returned, late events were still pending.

**Cause.** The leader watched only for files that need an operator. An index can be rebuilt, but only once its windows have closed.

**Fix.** It watches indexes of open windows too, and ends their absence at the exact minutes, as it does for archives. That needs level 6.

**Cost.** An index that stays lost still holds up late events of its minutes until its windows close.

**Tests.** `test_late_events_stop_waiting_once_an_index_of_open_windows_is_back` in `tests/simulator/test_lost_files.py` fails without the fix.
