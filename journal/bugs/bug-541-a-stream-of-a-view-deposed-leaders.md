# Bug 541: one stream of a view deposed leaders

**Who found it.** A model that wrote none of the code.

**How it showed.** On 0.5.0, one stream of a view with 9,000 keys in each of ten open minutes caused 38 elections in 40 s.

**Cause.** A stream needs all its windows from one position, so the leader rendered them all in one turn of its loop.
Rendering has since moved to C, and the finder's script already held before this fix. But the turn still grew with the view.
Narrowing to a campaign decodes each key in Python, and long keys lie on the shelf, so each read unpacked them and packed them
again. `GET /v1/counts` did the same. A leader that is silent for 500 ms is replaced.

**Fix.** In that one turn, the leader only copies the windows. Packed pieces never change, so it takes references to those, and
the tallies are bounded. A stream's copies are then rendered one window in each turn, for the whole node. A read's copies go to
its worker. A stream is also refused by its true size: an estimate of 78 bytes a row let replies outgrow the limit on a message.

The longest turn, in CPU time, with 14 minutes of 9,000 keys. Each was run once.

| Read | Short keys, before | After | Keys of 250 bytes, before | After |
|---|---|---|---|---|
| A stream | 34 ms | 6 ms | 170 ms | 16 ms |
| A stream of one campaign | 166 ms | 18 ms | 475 ms | 36 ms |
| A top | 6 ms | 6 ms | 185 ms | 13 ms |

**Rejected.** Rendering a window in each turn without copies never ends if all windows keep changing. A worker would make a
process's other streams wait behind long scans.

**Cost.** A large view's rows are added up once more for each message. A shelved window is unpacked for each read.
The finished reply is still encoded in one turn, which the table leaves out.

**Test.** `tests/serving/test_large_views.py`.
