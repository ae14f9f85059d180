# Bug 2105: a slow node looked healthy, and running nodes were "starting"

**Found by** a model that wrote none of the code.

**How it showed.** A node that was still slow vanished from status, and came back. The advice said that its log had the figures, and it had none.
Nodes that never stopped were "starting or catching up".

**Cause.** A leader gives up a log by its own pace, and status then calls it slow for 10 s. Only the comparison with peers wrote to the log, and that
had not fired. Without its log the machine is idle, loses no time, and shows no symptom. `starting` is the state of any node that is not ready, also
while another node's log has no leader.

**Fix.** `Pulse.slow_for_status` logs the pace at which the log was given up. While another node stands in for it, status keeps a notice that the
machine was slow and may still be. The problem's text and `kestrel status` say "not ready", and why. The API's value stays `starting`.

**Test.** `tests/control/test_slowness_in_status.py`.

**What remains.** A notice leaves the cluster's state at `healthy`, so that word still comes and goes. An idle machine under a CPU quota and one that
has recovered give the same measurements. A warning would call the cluster degraded for a minute after every passing stall.
