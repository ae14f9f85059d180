# Bug 130: ids are hashed without a key

## Who found it

A model that read the docs, the journal and the code.

## How it showed

It was read in the code. No collision has been crafted.

## Cause

An id's key is a linear sum of the unkeyed XXH3 of its advertiser and of its id, and of its type. Only keys are compared.

## Fix

None. What a collision would give was worked out from the code:

- It gives a token nothing beyond its scope. Only ingest and admin tokens can send, and either can send for any advertiser.
- It needs the victim's advertiser, type and id, and must arrive first. Whoever has that can send the same id under another campaign.
  An event has one key, so it hides one event at most.
- It does cross advertisers, since a partition's ids share one table. That matters where an outsider chooses ids and not the advertiser,
  as with `consume --set advertiser=`, and can foresee another advertiser's ids. So it is not harmless.

## Test

`tests/known_bugs/test_130_ids_hashed_without_a_key.py`, expected to fail. It shows that two clusters with different secrets store
the same index for one event.

## Options and wrong guesses

Neither option has been tried. A secret key changes every stored index and run, and must outlive restores and changes of the secret.
Comparing advertisers at a match needs them in each table, run and index, which hold only keys.

## Cost

None.
