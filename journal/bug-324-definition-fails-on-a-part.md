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

**Open for exact minutes,** if the definition raises for the values that a part holds. Audits, the log, breakdowns and replays under
it then fail, and so can the step that caps a late click there, until the plugin is mended.

## Test

`tests/node/test_failing_batches.py` and `tests/counting/test_plugin_inputs.py`.
`tests/known_bugs/test_324_definition_fails_on_a_part.py` shows what is left.

## Options and wrong guesses

Exempting alone was built first, and left audits failing. Halving a batch, and judging a single event by the built-in version, gives
each path another count, with no invoice held.

**Given up** for exact minutes. An exemption there would change a count that may be invoiced, and the batch in which the plugin gave
its verdict is not kept. One fix is left to try: to try each event alone before it is written. It was not built, since it multiplies
a plugin's calls by the size of a batch, and would still miss a failure on two events.

## Cost

A call that raises is made twice. An error in counting interrupts its partition for a rebuild. A plugin may see a record that nobody
sent.
