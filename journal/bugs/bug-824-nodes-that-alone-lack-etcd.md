# Bug 824: a node that alone lacked etcd went unnoticed, and kept leading

**Found by** two models that wrote none of the code.

- One cut a leader's link to etcd. A block was not in force 52 s later, invoices got 503, that node's drain never ended, and status was healthy.
- The other cut both followers' links. `cluster wait` passed, and the loss of the leader's machine then stopped saving.

**Cause.** Orders and plans reach a leader only by its own watch, and a takeover needs the candidate's own link.
Status looked only at the coordinator's link, and the census only at the gateway's.

**Fix.** The census has every replica try a write. A node that has lacked the store for 10 s, while the coordinator has not, says so in its check-ins.
Status names it, no plan has it lead, and it counts as ailing, so it hands over without having to see a plan.

**What failed.** A third model added a second fault. A leader that also lacked the coordinator never learned that others had the store, so it now asks the deputies.
One that had lost a follower kept leading, since ailing is no reason to hand over then. The cut now counts as a defect, which is.

**Rejected, on paper.** Ailing whenever the store fails. Nodes notice an outage, and its end, at different times, so leaders would move for nothing.

**Cost.** One write for each replica's node in each census. An order waits for those 10 s and the handover.
If all three replicas lack etcd, it waits until one has it again, and status names them. Until an upgrade is finished, only the census knows of the cut.

**Test.** `tests/simulator/fleet/test_cut_from_the_store.py`.
