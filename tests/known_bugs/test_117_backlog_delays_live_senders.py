"""The start of a sender's backlog delays live senders on a busy machine."""

import subprocess
import sys

import pytest

from tests.known_bugs.expecting import known_bug, require
from tests.known_bugs.floods import Flood, on_one_core, post_events, unserved

pytestmark = pytest.mark.alone

SPINS = "import time\nend = time.monotonic() + 14\nwhile time.monotonic() < end: pass"


@known_bug("just after a start, loading the workers takes half of the nodes' time", strict=False)
async def test_a_light_sender_is_served_beside_a_backlog(start_cluster):
    cluster = start_cluster()
    backlog = Flood([post_events(cluster, 1000)], clients=2400, phases=[(10, 2400)], timeout=10, retry_after=0.05)
    with subprocess.Popen([sys.executable, "-c", SPINS]) as rival:
        gateways = on_one_core(cluster, rivals=[rival])
        with backlog.at(gateways):
            failed = await unserved(gateways, post_events(cluster, 700), 8)
        rival.kill()
    require(not failed, f"{failed} of 40 requests were not saved within 3 s")
