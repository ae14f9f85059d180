# Level 6

**Problem.** Work after `7aa73272` changed formats and still called them level 5. That commit then counted as release 0.5.0.
Its folders with spread partitions crashed the newer nodes at their start, and `Opened` in its logs had another effect.
Comparing the shapes of both commits, and reading their differences, showed more:

| Difference | Below level 6 |
|---|---|
| Checkpoints list files by day, and keep the stripes' counts in pieces | Written as by 0.5.0 |
| Old stripes retire after `Opened` | They are archived before it |
| A stripe answers `Compact` before copying, so an old home would publish files without copies | It copies first |
| Runs pack the rows of views, which 0.5.0 would skip | They stay in the table |
| `Stretch`, `Tally` and `Restatement` grew, and 0.5.0 refuses unknown fields | `levels.trimmed` leaves unused ones out |
| Blocks had no totals of views, by which 0.5.0 finds them | Written again, at every level. The cost was not measured. |

**Options.** Dropping level 4 would delete code, but stop clusters of 0.4.0 from upgrading one machine at a time. So each mark names its level.

**What failed.** The rules that a home sends its stripes are a checkpoint too, and had the newest level. Only real mixed nodes showed that
(`tests/upgrade/test_stripes.py`). Trimming a copy of a default made replicas' checkpoints differ, since msgspec omits defaults by identity.

A model that wrote none of the code also found that `Reclaimed` needed level 6, so `trust-disks` couldn't recover such a home earlier ([620, since fixed](bugs/bug-620-recovery-needed-level-6.md)).
