# Bug 555: across regions, a healthy spread partition marked most answers stale

**Found by** a model that wrote none of the code.

**Cause.** When a read takes 0.25 s, the gateway checks the leader, and asks replicas if that check takes 0.4 s. On a spread partition the check waited for up to two rounds,
each of three round trips.

**Fix.** The check confirms only the leadership while rounds keep ending within five of the longest round trips. Within one region that is a few milliseconds, so nothing changes there.

**Not chosen.** A longer patience for all spread partitions would break the promise of a stale answer within a second.

**Cost.** With zones 100 ms apart, the first read after a stripe has failed takes about 0.4 s longer to turn to replicas.

**Tests.** `test_a_spread_partitions_leader_is_doubted_only_once_its_rounds_stop` in `tests/serving/test_ages.py` fails without the fix. The finder's script held three times in three.
