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
goes to the rejects, with the cause. With an admin's token, an id keeps its spaces if the cluster has it so. An ingest token
may not search, so with one an event with a padded id goes to the rejects too, unless `--verbatim` or a mapping says what to do.

## Test

`tests/loading/test_consumed_names.py`. Without the rejection, its ingest token counts 5 for 3.
`tests/known_bugs/test_305_padded_ids_by_two_routes.py` is expected to fail.

## Options and wrong guesses

Stopping at such a name, as an import does, would halt every advertiser's counting for one. Searching anew for every batch
would read eleven minutes of the log each time, so a search is used for ten times as long as it took.

## Cost

Reading waits for the answers: two requests for each advertiser with a name that needs cleaning, and a search where ids are
padded. A feed whose name the cluster knows in both spellings now needs `--verbatim`. A feed with padded ids and an ingest token
needs that or `--map id=id`, as a file does.

## Given up

With an admin's token, a padded id still counts twice if the other route delivers it after the search. No spelling is right then.
Two histories leave the same message and the same log: a shipper will send the id with its spaces, or an import will send it
trimmed. Whichever the consumer chooses, the event counts twice in one of them.

Only sending nothing is exact, and that is left to try: rejecting, for this token too, each padded id that the search doesn't find.
It was not built, since it would reject every new event of a padded feed that has one route and counts rightly today.

## Closed in 0.5.0

No loader searches any more: [the user says whether to clean](../cleaning-is-declared.md). A padded id is rejected unless a flag says what to do.
The test is in `tests/loading/test_cleaning.py`.
