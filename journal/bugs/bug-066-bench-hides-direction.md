# Bug 66: an overloaded benchmark had wrong counts, and could not say how

## Who found it

A model that read the docs, the journal and the code.

## How it showed

One overloaded run on 96 machines had 26 wrong groups of counts. Pending events were blamed, without proof. The report named five
groups, no direction, and ten failures at most.

## Cause

The ledger held only checksums. The wait for pending events covered the last 1,000 receipts, which need not include a partition
that had been refusing late events.

## Fix

Each cell also has the events served less those sent, so a wrong group says how many it has too many or too few. Up to 1,000
groups and distinct failures are named. The wait covers each advertiser's last receipt.

It was then repeated on one machine, with 18 nodes and 24 partitions on four cores, which the generators shared: `kestrel bench
--nodes 18 --partitions 24 --rate 500000 --senders 600 --streams 100 --queries 10 --history 0 --no-replay --processes 2 --duration
40s --too-late 0.002 --seed 66`. About a quarter of the offered rate was saved.

| `--settle` | Events checked | Wrong groups | Too few | Too many |
|---|---|---|---|---|
| 4s | 22,378,260 | 586 | 586 | 0 |
| 5m | 22,128,537 | 0 | 0 | 0 |

The short run also reported its unsaved pending events and 62,918 events without an outcome. So a short wait gives this symptom,
and a long one did not, in one run each. The run on 96 machines itself can't be repeated.

## Test

`tests/bench/test_ledger.py` and `tests/bench/test_receipts.py`.

## Options and wrong guesses

Putting the count into the checksum's low bits needs no new field, but would make the histories that earlier releases seeded
unusable.

## Cost

Eight bytes for each cell.
