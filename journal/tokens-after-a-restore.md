# Tokens after a restore

## The problem

A cluster that is restored under the old secret accepts every old signature. A token that was revoked after the backup then works
again. Release 0.4.0 tried to work out whether it had seen all later revocations, and ended all tokens if it had not. That inference
took fixes for bugs 208, 221, 251, 282, 283, 308 and 329, and still left these:

| Bug | What it got wrong |
|---|---|
| 127 | An etcd that was put back from a copy looks complete, so revoked tokens came back. |
| 347 | A drill's deleted namespace looked like lost revocations, so all ad servers got 401. So they did if etcd refused its Status call. |
| 348 | A staging copy's rotation made production's secret count as retired. |
| 360, 386 | Tokens from the secret were ended by the time at which they were made. |

## The cause of bug 386

A test waited in vain for older tokens to end, about once in seven runs. The first guess was a revocation that a gateway had missed.
It was simpler. A token from the secret carried its time in whole seconds, and ended only if that was *below* the second in which the
new cluster was created. The test made its token, took a backup, stopped the cluster and started the next. That took 0.60 to 0.84 s on
an idle machine, so both often fell within one second.

To confirm it, a script made the token at the start of a second, under the released 0.4.0. In six of six runs both had the same second,
and the token still worked after the restore.

## The decision

`kestrel restore` needs `--keep-tokens` or `--end-tokens`. Other namespaces only add revocations of single tokens and their families,
and the command says which of them it could read.

Tokens that a cluster issued name that cluster, so ending them was always exact. The hard case is a token from `kestrel cluster
admin-token`. It is made offline from the secret alone, so one from before the restore and one from after it differ only in a clock's
reading.

| Option for those tokens | Verdict |
|---|---|
| A finer time, or the time of the restore itself | It mends the test, but a token made under a fast clock survives, and a restore under one locks the operator out. |
| Leave them valid until the secret is rotated | It gives up a protection that works, for the most powerful kind of token. |
| Make `--end-tokens` demand a new secret | It is exact and needs no code, but a new secret also voids the senders' receipts. Nor does a backup know of a later rotation. |
| The command asks a gateway for the cluster's id | An offline command would come to depend on the network, just when clusters are down. |
| **The token names the cluster that it is made for** | Chosen. The id is random and newer than the old cluster, so it orders the two without a clock. |

The id comes from `--cluster`, or from a file `cluster-id` beside the secret, which `kestrel up` writes.

No format changed. The id travels in a claim that 0.4.0 ignores in such a token. The restore writes one of 0.4.0's own marks, whose
block of seconds reaches the year 2242. Marks that 0.4.0 wrote keep their meaning, so tokens still carry their time.

## What it costs

- Every script that restores needs a flag.
- After `--end-tokens` on machines, `admin-token` needs the cluster's id from then on. The restore prints it, and the 401 names the flag.
- If the old cluster retired its secret after the backup, the restore now warns instead of refusing.

## What was kept, and why

Following the namespaces of earlier restores stays, and so does the search for the namespace of a backup by 0.3.0. Both look for an
exact cluster id, and can now only add revocations that somebody really made. So the source is hardly shorter. What went is every path
from a doubt to an action.

## Tests

`tests/backup/test_ending_tokens.py` dates its tokens a second ago, now and a year ahead, so it does not depend on how fast it runs. A
failure names the token. `tests/backup/test_keeping_tokens.py` has the drill, the staging copy and the etcd that went back.
