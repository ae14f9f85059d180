# Bug 98: a revoked token issues an admin token at a cut-off gateway

## Who found it

A model that tested polls, streams and tokens.

## How it showed

A gateway without etcd and peers missed a revocation. With the revoked token it issued an admin token, which worked everywhere
after the cut, and was in no list.

## Cause

Tokens are signatures, so any gateway can mint one. Recording it was optional (`listed: false`), on the argument that an outage is
when a token is needed most. Nothing asked the store about the issuer even when it could be reached, so a gateway whose watch
lagged had the same hole.

## Fix

Every revocation also writes one shared key, `revoked/lists/latest`. A token's record is committed on condition that this key is
at the revision which the gateway has heard of. If it isn't, the gateway reads all revocations, checks the issuer again, and
retries. The token's text is returned only after that commit; otherwise the answer is 503. So each token is ordered before or
after each revocation, and the list in a revocation's answer is complete.

A node's own revocation doesn't advance its copy of that key, because an earlier one from another node may still be on its way.

## Test

`tests/meta/test_issuing_tokens.py`, with a gateway that never follows the store: revoked alone, in a list, by origin, and before
a revocation of its own. All five cases failed before. The tester's script held three times in three.
`tests/meta/test_passwords.py` now waits for a 201 after etcd's restart, where it used to accept an unlisted token.

## Options and wrong guesses

A condition that `revoked/ID` is absent was the first idea. It misses the lists that a restore writes, whose keys are digests, and
costs a comparison for each issuer in a batch. Reading all revocations for each token would be megabytes after a large restore.
Waiting for the watch to reach the commit's revision doesn't work, since a watch on the shared prefix hears nothing of other keys.

## Cost

Availability: no token is issued while the store is down. `kestrel cluster admin-token` still makes one from the secret. The field
`listed` is gone. The new key reads as an empty list, so no format changed.
