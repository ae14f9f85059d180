# Bug 1891: a leader was asked to seal ids for a part that another node had written

## Who found it

A model that wrote none of the code, by reading it. No wrong count was seen, and it was never released.

## Cause

If a writer did not answer about its seal, the home asked the stripe's leader. That has a fold at the right position only if it did an attempt which was not published.
Such an attempt may have lacked an archive that has come back since. Its run would then lack those ids, and their resends would count twice.

## Fix

Only the node that did the part is asked. If it fails, the next seal covers those ids.

## Test

`test_only_the_node_that_did_the_part_is_asked_to_seal`, in `tests/simulator/test_writers.py`. It checks who is asked, and does not stage the wrong count.
