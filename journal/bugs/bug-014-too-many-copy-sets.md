# Bug 14: history lay on so many sets of nodes that a large failure took some

## Who found it

A model that read the docs, the journal and the code.

## How it showed

By calculation: losing 5% of 1,000 machines at once had a 29% chance of taking all three copies of some day's raw records.

## Cause

Each partition and day hashed to its own three nodes, which gave 2,880 sets for 32 partitions.

## Fix

A partition and day now map to one of 512 copy sets, and the set hashes to its nodes as before. The calculated chance is 6%,
however many days and partitions there are. It is rarer, not impossible: three copies can always be lost together.

## Test

`tests/control/test_copy_sets.py` calculates the chance from the sets that the placement picks.

## Options and wrong guesses

Disjoint groups of three would give 4% and an even load, but no way was found to keep them stable as nodes come and go. Choosing
companions by the first node gives as many sets as nodes, or 11%. Applying the bound only to large clusters would spare small ones
a move, but a cluster at the threshold would reshuffle with every node that fails.

## Cost

Old archives move once after the upgrade. At 1,000 history nodes, about a fifth get no data, by calculation, and a loss that does
happen takes about six times as many days.
