# Bug 324: a definition was counted on parts of batches that its trial never saw

## Who found it

The model that tested rules, epochs and plugins. The model that fixed them reproduced it at the same time, as bug 320.

## How it showed

`blocked` raised if no event of its batch had a user agent. Such an event passed its trial beside a resend, and then ended the
nodes. Beside another advertiser's event it was invoiced, and audits and `/v1/log` gave 500.

## Cause

Arrow gives a column without values no type. Every path cuts its batches differently, and none expected an error.

## Fix

A batch on which a definition or identity raises is given again with one more record, which has a value for each field and further
field that the batch lacks. A verdict depends only on its own record, so all paths get the same. That also mends history.

If it still raises, no node ends. The fold is built again, and if that or a step meets the error too, the leader exempts the batch
by the record of [bug 271](bug-271-untried-event-in-old-log.md).

That left it open for exact minutes, if the definition raises for the values that a part holds. Audits, the log, breakdowns and replays under
it then fail, and so can the step that caps a late click there, until the plugin is mended.

## Test

`tests/node/test_failing_batches.py` and `tests/counting/test_plugin_inputs.py`.

## Options and wrong guesses

Exempting alone was built first, and left audits failing. Halving a batch, and judging a single event by the built-in version, gives
each path another count, with no invoice held.

**Given up** for exact minutes. An exemption there would change a count that may be invoiced, and the batch in which the plugin gave
its verdict is not kept. One fix is left to try: to try each event alone before it is written. It was not built, since it multiplies
a plugin's calls by the size of a batch, and would still miss a failure on two events.

## Cost

A call that raises is made twice. An error in counting interrupts its partition for a rebuild. A plugin may see a record that nobody
sent.

## How closings were freed

A step meets records of exact minutes in three ways. It reads earlier clicks to apply the cap to a late one. It reads earlier records to
compare a late one's identity with theirs. And a closing under an identity reads the exact minutes within `dedup-window`.

| Option | Verdict |
|---|---|
| Exempt the earlier records | It changes what a recount gives, and not the published count. |
| Judge them by the built-in version, just for this step | The late click's verdict would then depend on how the step cut its batches. |
| Keep the late records pending | Only records older than `dedup-window` can be put off, and only all of them together. |
| **Exempt the late records from the comparison** | Chosen. It is a record in the log, so every recount follows it, and the invoice is held. |

A late click is exempted as `definition N (cap)`. That name is new, so it is logged only at level 5. A late record that an identity
can't compare gets the existing exemption, and a step no longer reads earlier records on its behalf. For a closing, the identity is
suspended in the open minutes that would read the record. `slowpath/blame.py` picks the late records.

Two more ways to stop closings turned up on the way. A late record that had been put off counted as archived, so it could not be
exempted. And a plugin's own `OSError`, as for a missing data file, was taken for a bad disk and retried for ever.

Audits, the raw log and replays of such minutes still fail while the plugin raises, and the error names it. That is a stated limit. The
plugin is the only source of those verdicts, and an audit that made some up would prove nothing.
