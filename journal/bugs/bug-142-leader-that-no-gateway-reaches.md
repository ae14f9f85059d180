# A leader that no gateway could reach kept the lead

**Found by** a model that tested the log. One store took no connections from the dedicated gateways, as after a wrong firewall
rule. For 75 s its partition saved nothing, although the gateways reached both other replicas, and status listed no problem.

**Cause.** Only replicas judged a leader, and their links were sound.

**Fix** (`cluster/unreached.py`). A gateway that can't connect to a leader asks both other replicas to reach it. After two rounds in
which they can and the gateway can't, they pass on a complaint. That replica then counts as ailing, so it hands over, and status names
the link. The gateway repeats the complaint until it can connect, so the plan doesn't bring the leader back.

| Option, weighed on paper | Verdict |
|---|---|
| Forward events and reads through a follower | A second path for all traffic, used only in a fault. |
| Complain on any time-out | Overload would then cause takeovers. Only a failure to connect counts. |
| Complain through any one replica | A gateway that is itself nearly cut off would pull leaders to the few nodes that it reaches. |

**Test.** `test_a_leader_that_its_gateway_cannot_reach_gives_way` in `tests/gateway/test_cut_links.py`. It needs root.

**What remains.** A gateway that reaches only one of three replicas gets no help. If different gateways miss different replicas, all may be
ailing, and the plan decides again.
