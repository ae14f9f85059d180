# Bug 275: Overlapping reports that were named in one run counted twice

## Who found it

A model that tested the fixes of imports.

## How it showed

Two reports, each sorted by campaign, shared 200 of 900 rows. `import a.csv b.csv --make-ids` exited 0, and 1,100 counted.

## Cause

Since the fix of bug 237, files of a run were compared only if the shared rows were most of the span from the first to the last,
in the file's own order.

## Fix

`loading/chance.py` adds two tests that ignore the order. One looks for 24 matching rows in a row, by time or within rows that
differ only in time. The other estimates from the file how often a row would equal an unrelated event of its time, and asks
whether far more match. Both depend on the files alone, so an interrupted run gets the same verdict again. A stretch that lies
in one instant, or among far more events, counts only if nearly the whole file matches: it had refused different files.

## Test

`tests/loading/test_pairing.py` imports random files into a model that knows the true events. It was written first: of 1,056
cases, 139 counted twice, 12 dropped rows and 2 refused different files.

## Options and wrong guesses

Doubting every equal row would refuse several servers' logs that have no users. So it remains, under bug 125, that rows without
any rare value count twice if files share only a few or a scattered sample of them: the tester's every-second-row sample
still counts 1,349 of 900. Two servers' logs share such rows too.

On 4,224 cases with fresh seeds, none dropped a row or refused different files, and 8 counted twice: 6 overlaps of two rows
with users and times in seconds, and 2 scattered samples without users. Ten times the allowance for false alarms left 7, and
was undone.

## Cost

32 more bytes of memory for each row, and some sorts for files that share rows with others.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
