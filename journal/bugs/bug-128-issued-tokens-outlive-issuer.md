# Bug 128: what a leaked admin token issued outlived its revocation

## Who found it

A model that read the docs, the journal and the code.

## How it showed

Tokens that a leaked admin token had issued stayed valid when it was revoked. The answer listed them, but not those from before
a restore or a recovery of the metadata.

## Cause

A revocation named one token. Descent was known only from the store's list, apart from each token's first ancestor.

## Fix

A token now carries the ids of all its ancestors, under its signature. A revocation also records a name that stands for all
offspring, so it needs no list. Tokens of 0.3.0 carry only their first ancestor; the others are found by the list, and named in
the same write.

Replacing a sound admin token would now end every ad server's. So `keep_issued=true` keeps the offspring, and a caller that
descends from the token gets 409 without it. That is the case of whoever issues a new admin token and revokes the old one with
it.

## Test

`tests/gateway/test_offspring.py`. `tests/billing/test_authors.py` now passes `keep_issued` where it expects offspring to stay.

## Options and wrong guesses

Revoking only what the list holds misses tokens after a recovery. Sparing a descendant that calls would end all its siblings in
a routine replacement.

One case can't be known: a token of 0.3.0 that the list has lost, below an ancestor that is not its first. Revoking the first
ends it.

## Cost

A token grows by 17 characters for each generation, of 200 at most, and its check by a look-up. A revocation reads the list
twice. Records of issued tokens have format 2.
