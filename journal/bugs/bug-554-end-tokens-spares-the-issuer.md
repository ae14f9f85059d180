# Bugs 554 and 565: tokens that outlived a restore

**Found by** a model that wrote none of the code.

**How they showed.** An old admin token issued a fresh one on the new cluster, and the fresh one ran `restore --end-tokens`. The old
token stayed valid, with all else that it had issued there (554). And a restore under a secret that the old cluster had retired after the
backup only warned, so every token that the retirement had ended worked again (565).

**Cause.** The restore spared the caller's first ancestor, and the whole family that shares the caller's origin. The warning was
chosen because of bug 348, in which a staging copy's rotation blocked production. But only the backed-up cluster's own namespace is read for that now.

**Fix.** Only the caller is spared. Its relatives are revoked one by one, until none is left that could issue another. A secret that the
backed-up cluster retired refuses the restore under either flag, since whoever has it can make a token for the new cluster.

**Cost.** One more listing of the tokens. Such a restore needs a rotation first.

**Tests.** `test_the_callers_ancestors_end_and_so_do_the_other_tokens_that_they_issued` and
`test_it_says_if_etcd_lacks_revocations_or_knows_of_a_retired_secret`, in `tests/backup`. The second used to expect the warning.
