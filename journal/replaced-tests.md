# A check of the tests that were replaced after 0.5.0

A model that wrote none of these changes compared each test with its version in `7aa73272`. It also ran the deleted tests of bugs 188, 388 and 391, unchanged, on the new code.

| Change | Verdict |
|---|---|
| `072772c4`: floods run last, on cores of their own | **As strict** in every load, limit and assertion. The nodes still share one core. Other tests, and the flood's own clients, no longer take part of it, which makes passing easier and is the purpose. |
| `3d6b6976`: nodes stay up through a resize | **Accepted, though slightly looser** than before `c64245bc`. A new coordinator's first status may call a running node `unknown`, which is true until it has heard from it. `down` fails as before. |
| `3d6b6976`: the caveats of bug 120 | **Stricter.** All six old phrases must stay away, and each of the three present ones is expected by itself. |
| Bugs 115 and 117: moved, without their marks | The same loads and limits, but [the marks went too early](ci-runs.md#repeats). Both are back. |
| Bug 116: renamed | Unchanged, with its mark. Bug 112's test kept its mark too. |
| Bug 188: deleted | **Not replaced,** and it still fails. It is back, with its mark. |
| Bug 272: moved | **As strict.** The body and its limit of 1 s are the same. Its fake gateway now obeys `wait`, as the real one does. |
| Bug 388: moved | It also checks the answer's content, but **allowed 20 s in place of 8.** The limit is 8 s again. The old test passes. |
| Bug 391: replaced | **Stricter.** It demands the same six events with every check of the oracle on, and checks cursors and receipts. The old test passes. |

Some single tests also left files that remain, along with the mechanisms that they tested: the limit on parsed requests, the gate's measure of lateness,
the longer wait for silent connections, and the first rules for spreading. Those were only listed, and their successors were not compared line by line.

## Tests that the fixes of 0.6.0 changed

Models that wrote none of them read each change, up to `3cad09c5`, and found no load, limit or seed eased. They noted:

- A wait had weakened the pipe's test, and the note of commits masked two cases of a second crash. Both are mended.
- The tests of bugs 115 and 117 are expected to fail again, so a regression there no longer fails CI.
- After `trust-disks`, the simulator's oracle takes the reach of the loss from the product, and copies a rule of bug 690's fix. So it is less independent.
- The test of a cut-off coordinator lengthens its 10 s, and so doesn't check that time.

Nobody else has checked the last correction of bug 512, or the script that replaces bug 542's.
