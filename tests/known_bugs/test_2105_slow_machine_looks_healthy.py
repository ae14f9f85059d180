"""Bug 2105: a slow machine is idle once it has given up its logs, so status calls the cluster healthy."""

from tests.control.test_slowness_in_status import problems
from tests.known_bugs.expecting import known_bug, require


@known_bug("an idle machine that is still slow gives the same measurements as one that has recovered")
def test_the_cluster_is_degraded_until_the_machine_is_known_to_be_well():
    """Notices leave the cluster's state at `healthy`."""
    (problem,) = problems({})
    require(problem.severity != "notice", f"the cluster is healthy, although {problem.what}")
