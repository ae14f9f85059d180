# Bug 1710: a surge whose senders wait out each refusal was not spread

**Fixed in 0.8.0, as far as the cause was inferred rightly.** It cost time, and no answer was wrong. It was seen in one run.

## How it showed

`python -m checks.history --seed 17103` ran on [separate machines](../outside-check-of-0.7.0.md), with twelve nodes and the default policy. Four advertisers in turn offered 450,000 events/s,
from 64 senders that obey `Retry-After`. Only 160,000 to 240,000 were saved. Gateways refused about 15% of what they got, mostly with the cause `surge`, and the lag stayed near 0.1 s.
No partition was spread, and the coordinator logged no excess.

## Likely cause

This comes from reading the code. `SurgeLimit` keeps the log's queue short, and a refused sender is then silent for a second. So the refusals are far fewer than the events that are held back.
`need_of` weighs a log more only once it refuses a third of its events, and ignores refusals while it costs under 0.35 cores.

The run can't prove that. A second cluster shared the machines, and a fault came every 20 s, after which an excess must last 15 times as long.

## Fix

[Any refusals that go on for 3 s now spread a log](../one-decider-for-leaders.md#spreading-by-what-waits) that uses 0.35 cores.

## Test

`test_a_log_that_keeps_refusing_a_seventh_of_its_events_is_spread` gives the coordinator that run's share of refusals, and assumes a leader with half a core. The old rule took it to need 0.54 cores.
The run itself was not repeated.
