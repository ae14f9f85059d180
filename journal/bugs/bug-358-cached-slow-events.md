# Bug 358: a rule that caches its verdicts passed any slow event as loading

## Who found it

The model that tested the latest fixes of plugins.

## How it showed

Such events were never exempted, and other senders' events waited 50 s. After a first fix, with events of 5.5 s, one still waited 103 s.

## Cause

The fix of bug 323 took a call that was quick when repeated for one that loads data.

A trace of every slow call showed why the waits were so long. An event that passed was judged by the child, then by its worker, then
on the loop of every node, and again by a worker that archived it. So an event of 4 s held up other senders for 14 s on three cores.
The nodes fell silent meanwhile, so leaders changed and built their folds again. Each node's worker has its own time for loading, so
each leader let further events pass. With ten events of 5.5 s and three partitions, another sender waited 58 s. The run of 103 s
itself was not repeated.

## Fix

After a slow call, the same child gets the events with one field's values altered. If that is slow twice, the rule is slow for each
value, and the call fails. Neither the worker nor a node repeats it. In the two runs above, the longest waits fell to 9.0 s and 8.8 s,
and every slow event was exempted. All time for loading also counts against the 8 s of an hour, or of a minute for a definition.

That left it open if the altered values are quick, as when the cache's key is only the start of a value. Such an event does all that one does
which needs a table loaded: it is slow once in each process. No trial can tell the two apart.

## Test

`test_the_first_slow_event_is_exempted_although_its_verdict_is_cached` and those after it in `tests/counting/test_sandbox.py`, and one
for definitions in `tests/counting/test_plugin_inputs.py`.

## Options and wrong guesses

Bounding the time for loading was the first fix, and missed that each second is spent three times, and granted by each node.
Undoing the fix of bug 323 would exempt sound events of every rule that loads data late. So would loading only on the altered values,
if an exact value starts the load. One alteration would fail a rule that has a second table for unknown values.

## Cost

A plugin sees values that nobody sent. One that loads for over 0.25 s for any new value, such as a model for each publisher, has
those events exempted, and their invoices held. A rule that loads for over 8 s in all has further slow calls fail.

## How it was closed

A plugin now says what is loading, by doing it in its `open` hook. The altered values and the allowance are gone. See
[Opening plugins](../opening-plugins.md).
