# Bug 305: `consume` cleaned ids and advertisers that the cluster had as written

## Who found it

A model that tested the clients and connectors.

## How it showed

The same 200 events came by HTTP and through Kafka. Those with ids like "e1 ", or an advertiser with a decomposed accent,
counted twice.

## Cause

The checks of bug 77 were only in `send` and `import`.

## Fix

Partly. `consume` makes them too (`loading/cleaning.py`). An event whose advertiser or campaign the cluster knows as written
goes to the rejects, with the cause. With an admin's token, an id keeps its spaces if the cluster has it so.

## Test

`tests/loading/test_consumed_names.py`. `tests/known_bugs/test_305_padded_ids_by_two_routes.py` is expected to fail.

## Options and wrong guesses

Stopping at such a name, as an import does, would halt every advertiser's counting for one. Searching anew for every batch
would read eleven minutes of the log each time, so a search is used for ten times as long as it took.

## Cost

Reading waits for the answers: two requests for each advertiser with a name that needs cleaning, and a search where ids are
padded. A feed whose name the cluster knows in both spellings now needs `--verbatim`.

## Given up

A padded id still counts twice if the consumer has an ingest token, which may not search, or if the other route delivers it
after the search. No search can find an event that is yet to come. Only not trimming helps then, which is `--verbatim`. As the
default, that would count again whatever 0.3.0 had sent trimmed and not committed. Rejecting every padded id until a flag
decides would be exact, and would stop each such feed of 0.3.0, also the many that have one route. That was not built.
