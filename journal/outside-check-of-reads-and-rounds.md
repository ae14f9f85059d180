# An outside check of cheaper reads, partial rounds and spreading by default

A model that wrote none of the code checked [cheaper readers](cheaper-readers.md), [rounds without the slowest stripe](rounds-without-the-slowest.md) and [spreading by default](growing-with-no-operator.md).
The machine's load average was 70 to 200, so only answers were judged, and no real timings.

## What was found

- [Bug 1600](bugs/bug-1600-receipts-judged-during-a-restore.md): a serving process called receipts lost during a restore. Fixed.
- [Bug 1601](bugs/bug-1601-return-to-one-log-waits.md): starved steps hold up a return to one log. Fixed later.
- The tests of late answers passed without the rule that drops one after a change of rules. `test_a_late_answer_that_was_counted_under_earlier_rules_is_not_logged` fails without it.
- Partial rounds make confirmed reads slower when all stripes are slow and uneven. See below.
- **Seed 1603 of `checks.history` failed,** amid resizes, with a pause, a cut, urgent rules and hung workers. No answer was wrong, but five of 24 logs were never read, and two waits were too long.
  One is [bug 1602](bugs/bug-1602-log-waits-for-two-hung-workers.md). The other was for five final breakdowns. Their workers take only idle time, and were seen ready to run, at a load of 90.

## What held

Light loads don't enter these paths, so a copy of the source had other constants: every read waited for the next entry, every sum went to the worker, and a stripe was left behind after 2 to 30 ms.

| Check | Result |
|---|---|
| `checks.history`, seed 1601, TLS, with four kinds of cut and two of pause | Passed: 6,337 reads and 17,303 messages of streams |
| Seed 1602, with surges that spread by load. The thresholds were a twelfth, and every node was taken to have room. | Passed, with four faults amid four rises. A first attempt with the real measure of room was stopped, since the crowded machine rightly spread nothing. |
| Seed 1604, TLS, amid resizes, with killed workers, paused serving processes, cuts, a slow node and a power cut | Passed |
| 300 streams, some of them slow, for about a minute under TLS and one without. The node, its serving process or both were paused for 0.4 to 3.5 s. | Of 165,000 fresh messages, none was older than it said, or older than 3 s, with 0.3 s allowed for sending. Slow readers' ages were not judged. |
| Receipts in a serving process, through four resizes and a rotation of the secret | As the manual says |
| An upgrade from 0.6.0 under load, with tiny thresholds | Nothing spread in 35 s with all nodes new. The free partition spread 1 s after finishing, and an operator's 1 and 2 logs stayed. All counts were right. |
| 0.6.0's `machine.toml` with 24 partitions, on loopback without TLS | That cluster starts with the old file and with the new one |
| Six nodes at 3,000 events/s for 100 s with pauses, every node taken to have room | Nothing spread |
| 60 seeds of the simulator, with stripes' answers up to 0.6 s late | No wrong answer. In one seed a read missed the simulator's limit of 1.5 s, for the reason below. |

## Reads behind uneven stripes

A stripe whose late answer has arrived is asked again only when the running round ends, and that round may wait for other slow stripes. So a read can take nearly three answers' time, where it took two.
These are seconds for 300 confirmed reads in the simulator, with four stripes: the median, and the worst. Each is one run.

| Delay of each answer | Rounds wait for all | Today | Rounds that catch up |
|---|---|---|---|
| Half have none, and the others up to 0.6 s | 0.73, 1.24 | 0.74, 1.59 | 0.70, 1.36 |
| 0.2 to 1 s | 1.45, 2.03 | 1.73, 2.65 | 1.52, 2.23 |
| 1 s at one stripe | 1.53, 2.04 | 1.54, 2.05 | 1.54, 2.05 |
| About 0.2 s, as across regions, and rarely 1 s | 0.43, 1.29 | 0.44, 1.27 | 0.57, 1.44 |

The last column drops the ratio of three while a stripe is behind (`experiments/rounds_that_catch_up.patch`). It mends the first two rows, but distant stripes then stay out of step, and every read is slower. So it was not kept.
Reads give up after 3 s, so uneven stripes reach [bug 461](bugs/bug-461-reads-wait-during-resizes.md) a little sooner.
