# Bug 1740: a standby's update could seem younger than it was

**Fixed.** No release has the bug. Its author named it, and no run showed it.

## Cause

A referred stream's age was the leader's last, less what `as_of` had gained since. Log time follows a step of several clocks of up to 5 s at once.
If a standby fell 2 s behind while log time stepped 2 s forward, the two cancelled out. Should the leader then be silent, heartbeats would say `stale: false` for 2 s too long, against P4.

## Fix

A standby's update now counts as exactly as old as the leader's last answer, which needs only the gateway's own `uptime`. `as_of` serves only to notice a standby that lags.
The age then grows while a referral lasts, so a referral ends once that is 1 s, where it lasted 2 s.

It costs two things. The leader answers one update in ten, and not one in twenty. And a referred stream's `age_ms` reaches about 1.4 s although its counts are as fresh as before, so it turns stale a second sooner if its leader is silent.

| Not chosen | Why |
|---|---|
| Also ask the standby's clock | It fails if the other two clocks step. |
| Add a fixed slack | It covers one step, and overstates about as much. |
| Remove referrals | They still spare a busy leader nine of ten updates. |

## Test

`test_no_step_of_log_time_makes_a_standbys_update_seem_younger_than_it_is`, in `tests/simulator/test_referrals.py`. Three of its cases fail without the fix.
