# Sums: nine places, and fields that events lack (bugs 1016, 1017 and 1023)

All three were found by models that wrote none of the code.

## 1017: each value was rounded to six places

200,000 impressions at 0.0000125 were billed 2.40 for 2.50.

**Where the version lives.**

| Option | Verdict |
|---|---|
| A new version of the counting definition | It is one number for the epoch, and plugins take that number. |
| A field of the epoch | Replaying one sum would change the others' bills. And three places copy `sums` into a bare epoch, where a second field could be forgotten. |
| In the sum itself: a bare name is six places, and `FineSum(field)` nine | Chosen. Stored orders, logs and invoices keep their bytes, and billing's test for "another sum" sees the change unaided. |

A sum gets nine places when an order names it. Nothing changes by the upgrade alone, since an epoch's meaning must not depend on the level.

**How it is stored.** Counting in billionths would leave the two common limbs room for values below 17.18 only, and need new kinds of row. Instead the limbs stay in millionths, and the 0 to 999 further billionths
use a spare measure of the *rare* row. A value of up to six places makes exactly the rows that it made before, and its sum has the same text. Nine places rather than twelve, since 10^18 fits 64 bits.

CPU time of `Tallies.measure` for each event: 20,000 impressions in 1,000 campaigns, the best of 300 calls, three runs in turn with 0.6.0, at a load average of 25 to 48 on 32 cores.

| Values | 0.6.0, ns | Nine places, ns |
|---|---|---|
| Two places | 60, 68, 68 | 110, 64, 63 |
| Seven places | 107, 110, 116 | 151, 160, 149 |

The 110 was noise: the six-place sum took 110 in the same run. So usual prices cost what they did. Values that need the further places cost about 40 ns more, for their second row. With that row's measures
worked out in NumPy they took 177 ns, so that moved to C.

Arrow writes a decimal of nine places as `1.25E-7`, and zero as `0E-9`. So spend and evidence format the integer instead.

## 1016: a misnamed field zeroed spend

A comma is refused. For other names, each leader reads up to 16 recent archives with the fold's own reader of amounts. Refusing every name with a dot would have missed `Price` and `revenu`.

The first version refused whenever events of the type lacked the field. Three existing tests then failed, which declared a sum over events that had no further fields at all. No name can be a slip there,
so such an order is taken. Views are not checked: a wrong field shows as null keys at the first read, and moves no money.

## 1023: a view by `IP`

The guard compared exact names. It now ignores case and punctuation, and knows the usual other names. Matching any name that ends in `user` or `ip` would refuse `new_user` and `zip`, so prefixes and suffixes are listed.
`client_id` was left out, since it as often means a customer. Reads are refused too, because a stored view can outlast the raw events from which a replay would remove it.

Tests: `tests/measures/test_declaring.py`, `test_orders.py`, `test_rows.py` and `test_cluster.py`. The random histories and the simulator mix both versions of sums.
