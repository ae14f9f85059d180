# Bug 804: a rule was needed for as long as its counts were kept

Found by a model that wrote none of the code.

**How it showed.** With `--counts-retention 400d`, a custom rule was uninstalled after all its raw records had expired. No node could lead any more.

**Cause.** Homes, stripes and breakdowns required the code of the whole schedule, which reaches back as far as counts do. An epoch that keeps each minute's rules also names those of expired minutes.

**Fix.** They require only the code that a raw record can still meet. Nodes would then have failed in `caps_clicks`, which built every definition in the schedule to ask for its cap.
For code that is gone it now answers from the rules, and "perhaps" for a plugin's definition.

**Cost.** After a definition is uninstalled, late clicks are counted as if there might be a cap, which reads earlier clicks too.

**Test.** `tests/timeline/test_expired_rules.py`.

**What the first version missed.** A leader screens events before it rejects those that are too old. So one such event met the uninstalled plugin, and deposed each leader, as another model showed. Screening now begins where the needed code does.
