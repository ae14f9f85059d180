# Bug 565: a restore under a secret that was since retired only warned

**Found by** a model that read the journal for limits that stand in for a fix. 0.4.0 had refused it.

**Cause.** 0.5.0 let nothing in another namespace refuse a restore, so `--keep-tokens` brought back the tokens of a retired secret.

**Fix.** `--keep-tokens` is refused if the backed-up cluster has retired a secret that the new one accepts.

**What failed.** The first fix refused `--end-tokens` too. A model that tested it noted that this breaks scripts which follow 0.5.0's manual, so that only warns again.

**Not changed.** The same model showed that a secret which only another restored cluster has retired refuses nothing. That is meant: a staging copy should retire production's secret,
and must not thereby block production's recovery. The manual now says so.

**Tests.** `test_it_says_if_etcd_lacks_revocations_or_knows_of_a_retired_secret` in `tests/backup/test_keeping_tokens.py`.
