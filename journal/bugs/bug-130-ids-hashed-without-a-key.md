# Bug 130: ids are hashed without a key

## Who found it

A model that read the docs, the journal and the code.

## How it showed

It was read in the code. No collision has been crafted.

## Cause

An id's key is a linear sum of the unkeyed XXH3 of its advertiser and of its id, and of its type. Only keys are compared.

## Fix

What a collision would give was worked out from the code:

- It gives a token nothing beyond its scope. Only ingest and admin tokens can send, and either can send for any advertiser.
- It needs the victim's advertiser, type and id, and must arrive first. Whoever has that can send the same id under another campaign.
  An event has one key, so it hides one event at most.
- It does cross advertisers, since a partition's ids share one table. That matters where an outsider chooses ids and not the advertiser,
  as with `consume --set advertiser=`, and can foresee another advertiser's ids. So it is not harmless.

A new cluster has a random salt of 128 bits. Each word of a key also gets the advertiser's hash times one word of the salt, so the
distance between two advertisers' keys is secret. The salt is in the timeline's settings: it survives a change of the secret, and
a restore brings the backup's, or its lack of one.

History that was begun before 0.4.0 gets its salt at level 5, as described [below](#salting-an-old-history).

## Test

`tests/node/test_salted_ids.py`, and `test_salting.py` in `tests/counting` and `tests/simulator`. No test crafts a real collision: the last stands in for one with a hash that ignores the advertiser.

## Options and wrong guesses

A salt as a further column cancels out, since keys are linear. Comparing advertisers at a match needs them in each table, run and
index, which hold only keys. Keeping 32 bits of the key for the advertiser would make chance collisions 2^32 times as likely.

## Salting an old history

The first guess was that every index would have to be rewritten, or probed under two keys. Neither is needed. An index only says which row groups to read, and
the verdict comes from keys that are computed from those. So the three uses of keys are treated apart:

| Keys | In an old history |
|---|---|
| In indexes | Unsalted for good. A collision costs one needless read. |
| Compared with each other, for late events, audits and replays | Salted at once, in old minutes too |
| In folds and their runs | Salted from one minute on, which no logged record is near. Records within `dedup-window` of it are remembered under both keys. |

The salt travels in the `Level` record, so it is there before any stripe exists. A restore gives an unsalted backup the new cluster's salt.
`Settings.salt` still means the index's, so that code which knows nothing of this can't write an index that others can't probe.

| Option for folds | Verdict |
|---|---|
| Drop the runs at the switch, and fold again | Simplest. But at the standard load 380 million ids would be read back into memory, during an upgrade that promises no stop. |
| Salt by generation | Tables, runs and the native code would all need two keys. |
| **Salt by minute, with two keys near the edge** (`counting/salting.py`) | `Ids` and the runs' format know nothing of it. |

Thirty-four seeds of the simulator, with 330 s of faults each and a quarter of them with stripes, matched the recount. Four slips were planted by hand, and the tests caught each: no salt, no second key,
a rebuilt fold with unsalted keys, and probing an index with salted ones.

## Cost

On one core, keys took 29 ns an event instead of 21 in batches of 4,000, and 132 instead of 41 in batches of 100. The cluster's record
and the checkpoint have one more field.

An old history remembers ten minutes of ids twice, once. Afterwards its steps hash each advertiser's name again. Neither was timed.
