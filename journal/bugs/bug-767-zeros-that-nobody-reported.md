# Bug 767: `status` and `consume` printed a lag of 0 that nobody had measured

Found by a model that wrote none of the code.

| How it showed | Cause | Fix |
|---|---|---|
| `kestrel status` gave a dead partition lag 0, and the others' lag as the cluster's. | The answer has zeros for a partition without a leader. The page knew that, and the command didn't. | It prints `?` for that partition's five figures, and says what the summary leaves out. |
| `consume` said "lag 0" in a rebalance. | That was the sum over no partitions. | The lag is unknown until the group has given the member its share. An empty share still has lag 0. |
| It said "paused" while most events flowed. | Any refusal counted as a pause. | It says "paused only for refused events" unless others wait too. |

**Options.** The JSON of `/v1/status` keeps its zeros, since programs expect numbers there. "Retrying" was the first wording, but a program may look for
"paused" in `waiting`.

**Cost.** None.

**Test.** `tests/cli/test_status_lines.py`, `test_the_lag_is_unknown_until_the_group_has_given_the_member_its_share` in `tests/loading/test_kafka.py`,
and the first of `tests/loading/test_kafka_refusals.py`.
