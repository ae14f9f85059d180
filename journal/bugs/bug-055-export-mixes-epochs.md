# Bug 55: export writes half a replay

## Who found it

A model that tested the clients and connectors.

## How it showed

An export to a slow pipe had early minutes from before a switch and later ones from after it. With `--all`, some advertisers were
on each side. Both exited with 0.

## Cause

The export compared the set of epochs in the range before and after. An activated replay already governs the open windows, so the
set is the same after its switch. Advertisers were never compared, although partitions switch by themselves.

## Fix

Answers have a field `replayed_through`: every replay up to that epoch has switched in the partition, or was cancelled. It is
derived from state that the timeline had. The export fails if one answer shows an epoch that another's partition has yet to
replay, and that other shows an older one. That holds exactly when the range overlaps the replayed minutes, so an export of other
minutes goes on.

## Test

`tests/cli/test_export_epochs.py`: a switch after every possible number of answers, for pages and for advertisers, partitions that
stay apart throughout, and ranges outside the replay. Five cases failed before.

## Options and wrong guesses

Versions can't tell, since each late event raises one. Comparing the epochs of one minute between advertisers would fail for ever
on sound data: partitions take up new rules at different minutes. `GET /v1/epochs` knows, but finance and advertiser tokens can't
read it. Checking the pages' edges again at the end catches a switch during the export, but not partitions that are apart from
start to finish.

## Cost

About 22 bytes in each answer, after a cluster's first replay. An export may fail needlessly if a replay is ordered while it runs,
and its range holds the start of a newer epoch than the last replay's; the timeline doesn't keep which earlier epochs were
replays. Running it again works.
