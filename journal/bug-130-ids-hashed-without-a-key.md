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

**Open for history that was begun before 0.4.0,** which keeps its keys.

## Test

`tests/node/test_salted_ids.py`. No test crafts a collision. `tests/known_bugs/test_130_old_history_has_no_salt.py` shows what is left.

## Options and wrong guesses

A salt as a further column cancels out, since keys are linear. Comparing advertisers at a match needs them in each table, run and
index, which hold only keys. Keeping 32 bits of the key for the advertiser would make chance collisions 2^32 times as likely.

Salting old history was not built. Every index, in buckets and backups too, would have to be rewritten, or each late event probed
under two keys. The runs would be lost at the switch, and folds would hold all their ids in memory. A slip there counts resends twice.

**A fix is left to try,** so this is not given up: to salt the keys of the minutes from some later one on, and to look under both keys
within `dedup-window` of it. It needs no index rewritten, but it changes every place that finds duplicates. There was no time to build
it and to check it against the reference.

## Cost

On one core, keys took 29 ns an event instead of 21 in batches of 4,000, and 132 instead of 41 in batches of 100. The cluster's record
and the checkpoint have one more field.
