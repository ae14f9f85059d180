# Bug 298: padded ids of many advertisers were sent slowly

## Who found it

A model that tested the fixes of the clients.

## How it showed

30,000 rows of 3,000 advertisers took 71 s on a busy machine, and 3 s under 0.3.0. The counts were right.

## Cause

The fix of bug 77 read each advertiser's log, one after another. That of bug 277 only joined one advertiser's minutes.

## Fix

One `POST /v1/saved-ids` asks about all the advertisers' minutes of a part of the file. Each leader searches 1,024 of them in one
pass, and returns only the events with padded ids. The tester's script with 30,000 rows now takes 2 s.

## Test

`test_padded_ids_of_many_advertisers_take_one_request` in `tests/loading/test_shipped_log.py`, and
`tests/loading/test_saved_ids.py`.

## Options and wrong guesses

Reads side by side were not tried: each would still decode the partition's unarchived log, in one worker. Asking for all the
advertisers in all the minutes would need less code, but reads far more where padded ids are scattered.

## Cost

An endpoint for admins, and a message between nodes.

## Since 0.5.0

The loaders' questions and their tests are gone, and [the user says whether to clean](../cleaning-is-declared.md).
