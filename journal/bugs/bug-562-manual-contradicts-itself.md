# Bug 562: the manual contradicted itself in 15 places

**Found by** a model that listed the promises. **Cause.** Changes rewrote one page, and left another that said the same in other words.

| Subject | Now |
|---|---|
| Who reads raw events | Analysts do, as the list of tokens says. "Admins only" predates that kind of token. |
| An ingest token's rights | Sources are among them, and the question about odd names is not. |
| `incomplete` in CSV | It is a column. |
| What a hanging plugin costs | Stated once, as one to two seconds. It was not timed again, so the stronger figure was not kept. |
| What a takeover needs | Two machines that stayed up, even if their processes crashed. |
| Ways to give up events | All four are named. |
| Counting before acknowledging | The guarantee names the rounds of a spread partition. |
| etcd's time-out | 500 ms suits all supported distances. |
| When to upgrade the command | 0.4.0's is kept for `--make-ids` until finishing. |
| Cleaning names | Only text tables are cleaned by default. |
| A dead partition's neighbours, the number of overload bugs, a resize's pause, spreading by load, the figures of backlogs | One side of each was already gone, with the fixes of bugs 272, 380 and 392 and the pages that those rewrote. |

**Tests.** None compares two pages' meanings. `tests/docs` checks commands, links and limits.
