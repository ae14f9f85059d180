# Bug 1810: where zones differ in size, the larger one leads most logs

**Open.** It costs no answer and no capacity. A node that fails there pauses more logs than its share.

**Seen** in the simulated fleet, as "one node leads far more than its share": seed 77017 at `4965e846`, and seed 330203 at `6b029719` and `7432c191`.

**Cause.** Both ended with four machines in three zones. A machine that is alone in its zone follows every log, and following costs 0.45 of leading. So even load means that the other two lead nearly all logs.
By placement's weights the nodes carried 300, 315, 345 and 370 thousand events/s in the first seed, and 245, 248, 250 and 303 in the second. `check_placement` counts only leaders.

**Not done.** Evening out leaders would add to the nodes that follow everything. A check that weighs load would pass these seeds, but is looser than the count, so the check is unchanged.
