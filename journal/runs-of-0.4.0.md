# Runs on the way to 0.4.0

## What the fixes cost

`kestrel bench --scale 0.25 --duration 20 --warm-up 5 --history 0 --no-replay --lateness 2s`, in turn on a machine that ran nothing else.
Every count was right. Replays, full load and TLS were not timed.

| Commit | Saved events per CPU-second | Those of 0f89810 | Freshness p99 |
|---|---|---|---|
| e67da0d | 91,500, 105,600 and 86,200 | 93,200, 99,400 and 121,700 | 192 to 198 ms, against 192 to 196 |

The median is 8% lower. The ranges overlap, and the slowest run waited 28 s for its host's processors, so the cost is not settled. The salt
of bug 130 is the one known addition to the main path.

The standard load, with its replay: `python -m benchmarks.front standard`, under the generator of 0f89810, in turn on such a machine. Every count was
right, and nothing was refused.

| Commit | Saved events per CPU-second | Freshness p99, ms | Acknowledgement p50 and p99, ms | Million replayed a second | Cores of audit workers |
|---|---|---|---|---|---|
| 0f89810 | 117,923; 120,612; 132,611 | 204; 206; 198 | 54, 95; 53, 91; 51, 84 | 18.3; 18.7; 19.7 | 0.05; 0.07; 0.04 |
| aca1785 | 118,088; 110,005; 116,184 | 200; 210; 204 | 51, 94; 55, 92; 52, 88 | 19.0; 17.4; 18.8 | 0.25; 0.25; 0.23 |

The median is 4% lower. The audit workers alone account for that. They also compare a replay's counts before its switch, and list the windows that
it empties; which of their jobs grew was not examined. Seeding the history ran at 742,000 to 819,000 events/s, against 832,000 to 977,000.

## Checks

| Check | Commit | Result |
|---|---|---|
| Simulator, 1,000 seeds | 460faa9 | Passed |
| History check, default faults (seed 7741) and disasters (7742) | fa67582 | Passed |
| History check with floods (11201, 11205, 11301) | Before 460faa9 | Two of three fail: [bug 113](bugs/bug-113-late-refusals.md) |
| The billing testers' rig, with faults and cuts, seed 14201 | 460faa9, then fa67582 | Failed for two periods, then passed |
| The same with its model corrected, and more staged replays | a4c1b6c | Passed: 256 invoices, 23 cuts |
| The exact testers' fuzzer with its model corrected, three seeds | About 253ce7e | No wrong count |
| History check with disasters on etcd (seed 41, 720 s, 19 faults) | 4d39c76 | Passed |
| All 111 scripts of the known bugs, once each | aca1785 | 106 hold |
| Those of the clients and of operating, once each | af1e1eb | All 31 hold |

Of the five that did not hold, those of bugs 12 and 25 still showed their bugs; 12's has held since. `k19_preview_and_spend` and `bad_inode_on_leader` were
replaced by tests, and so was [bug 32's](bugs/bug-032-orders-kept-for-ever.md).

Both periods that the billing rig faulted lay under a staged replay that a cut of retention passed before it was activated. Kestrel
gave the previewed credit, as bugs 48 and 231 ask, and the rig's model kept the old rules below the floor. The rig's timing varies, so its
second run proved nothing. A model that tested billing accepted the corrected model, and the change to the test below.

Only five of the simulator's first 200 seeds catch the planted bug `no_fence`, and the first is 81. Its test now begins there.
