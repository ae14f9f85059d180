# Runs on the way to 0.4.0

## What the fixes cost

`kestrel bench --scale 0.25 --duration 20 --warm-up 5 --history 0 --no-replay --lateness 2s`, in turn on a machine that ran nothing else.
Every count was right. Replays, full load and TLS were not timed.

| Commit | Saved events per CPU-second | Those of 0f89810 | Freshness p99 |
|---|---|---|---|
| e67da0d | 91,500, 105,600 and 86,200 | 93,200, 99,400 and 121,700 | 192 to 198 ms, against 192 to 196 |

The median is 8% lower. The ranges overlap, and the slowest run waited 28 s for its host's processors, so the cost is not settled. The salt
of bug 130 is the one known addition to the main path.

## Checks

| Check | Commit | Result |
|---|---|---|
| Simulator, 1,000 seeds | 460faa9 | Passed |
| History check, default faults (seed 7741) and disasters (7742) | fa67582 | Passed |
| History check with floods (11201, 11205, 11301) | Before 460faa9 | Two of three fail: [bug 113](bug-113-late-refusals.md) |
| The billing testers' rig, with faults and cuts, seed 14201 | 460faa9, then fa67582 | Failed for two periods, then passed |
| The same with its model corrected, and more staged replays | a4c1b6c | Passed: 256 invoices, 23 cuts |
| The exact testers' fuzzer with its model corrected, three seeds | About 253ce7e | No wrong count |

Both periods that the billing rig faulted lay under a staged replay that a cut of retention passed before it was activated. Kestrel
gave the previewed credit, as bugs 48 and 231 ask, and the rig's model kept the old rules below the floor. The rig's timing varies, so its
second run proved nothing. The corrected model has had no second reader.

Only five of the simulator's first 200 seeds catch the planted bug `no_fence`, and the first is 81. Its test now begins there.
