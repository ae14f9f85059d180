# Opening plugins

## The problem

A trial kills a call that takes over 0.25 s. But plugins load tables, often when an event first needs them, and bugs 242, 263, 289 and
323 were sound events that failed for that. So any slow call got a second try of 8 s. A rule that caches its verdicts then passed every
slow event as loading (bug 358). So the sandbox tried altered values, and kept a budget for each hour. The case that remained could not be
fixed: an event that is slow once in each process looks exactly like one that loads a table.

## The decision

The plugin says which it is. It loads in an `open` hook, and every call on real events has one deadline.

| Question | Answer | Why |
|---|---|---|
| The hook's form | `open=` on `@rule` and `@version`, and its result is ignored | A lazy loader under `functools.cache` becomes the hook with one more line, and the rule's signature stays. |
| Its limit | 10 s and 512 MiB | 0.4.0 allowed 8 s. Live events wait for one opening, and a leader gives way after a trial of 30 s. |
| A first call on a bare event | It counts as opening | Importing Arrow's compute functions alone can use up much of a call's time. Plugins that load at their very first call also go on working unchanged. |
| A definition that crashes on that event | It is opened without that call | 0.4.0 only exempted such events. Refusing all would have turned an upgrade into an outage. |
| When the worker opens it too | Only once it has just opened in a second child, and only if the hook started no threads | Most workers never need a second child, so the first events wait for one load and not two. The first draft opened it just *before* that fork, which would hang the worker on a rule that had come to hang since. |
| On a node | In a thread, while the node counts as lacking the plugin | On the loop, all replicas would fall silent at the same moment. |
| A hook that raises later | No verdict, and it is tried again | Passing the events would let a node without the data count differently from one with it. |

## What it costs

A plugin that loads on first need, for over 0.25 s, must get a hook before the upgrade. Otherwise its events are exempted, and their
invoices held. A hook that starts threads runs again in each new child, which is twice for each event at fault.

The source did not shrink. `sandbox.py` lost 51 lines, and the hook added more than that.

## How long live events wait

A rule that loads for 4 s was ordered on three nodes with three partitions, while one client kept sending to all. Each row has three
runs on a busy machine, and the first two rows were run in turn. No run exempted an event.

| Version | Requests that waited over 1 s | New terms |
|---|---|---|
| 0.4.0, loading at the first call | One, of 12.5 to 12.7 s | 1 to 3 |
| The hook, in a thread on nodes | Two, of 4.1 to 4.4 s | 3 to 6 |
| And a node that is opening doesn't count as ailing | Two or more, of 4.1 s | None |
| And a leader's trial worker opens it at the same time | One, of 4.1 s | None |

The second row was a surprise. Leaders that had not opened the plugin yet handed over to the node that took the order, which had.

The wait that is left is probably on that node: it has the plugin open already, so its events go to the trial at once. They also wait
once after a takeover. Opening a plugin ahead of need in a second worker would remove both. That was not built.

## Tests

`tests/counting/test_opening.py`, `tests/counting/test_sandbox.py` and `tests/node/test_slowly_loading_rules.py`.
