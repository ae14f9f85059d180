"""Beside other programs that fill the cores, the workers of evidence and breakdowns get almost none of them."""

import contextlib
import os
import subprocess
import sys

import pytest

from tests.known_bugs.expecting import known_bug, require

RIVALS, SECONDS = 3, 1.5
SPIN = f"""
import os, sys, time
if sys.argv[2:]:
    from kestrel.workers.worker import _take_lane
    _take_lane(sys.argv[2])
print(flush=True)
input()
until, used_s = time.monotonic() + {SECONDS}, time.process_time()
os.sched_setaffinity(0, [int(sys.argv[1])])
while time.monotonic() < until:
    pass
print(time.process_time() - used_s)
"""


@known_bug("a client waits for them, but they have the priority of background work", strict=False)
@pytest.mark.parametrize("lane", ["audit", "breakdown"])
def test_a_worker_that_a_client_waits_for_gets_a_fifth_of_what_a_rival_does(lane):
    command = [sys.executable, "-c", SPIN, str(max(os.sched_getaffinity(0)))]
    with contextlib.ExitStack() as cleanup:
        processes = [
            cleanup.enter_context(subprocess.Popen([*command, *own], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            for own in ([lane], *[[]] * RIVALS)
        ]
        for process in processes:
            process.stdout.readline()
        for process in processes:
            os.write(process.stdin.fileno(), b"\n")
        own_s, *others_s = (float(process.stdout.read()) for process in processes)
    require(own_s > max(others_s) / 5, f"it ran for {own_s:.3f} s, and its rivals for {others_s}")
