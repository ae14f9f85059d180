"""An answer that a pause catches between its stamp and its write says that it is fresh."""

from concurrent.futures import ThreadPoolExecutor

import psutil

from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, clicks, paused, polls, with_startup_code
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import ok, save, this_minute

PAUSING = """
import os, time
from kestrel.serving import render

is_stale = render.is_stale

def after_a_pause(age_ms):
    if os.path.exists({flag!r}):
        os.rename({flag!r}, {flag!r} + ".done")
        time.sleep(3.6)
    return is_stale(age_ms)

render.is_stale = after_a_pause
"""


@known_bug("the age is not looked at again before the write")
def test_an_answer_that_was_held_up_says_so(start_cluster, tmp_path):
    cluster, flag, minute = start_cluster(*QUICK), tmp_path / "pause", this_minute()
    cluster.restart(*range(len(cluster.nodes)), env=with_startup_code(tmp_path, PAUSING.format(flag=str(flag))))
    save(cluster, clicks(1, minute))
    flag.touch()
    with ThreadPoolExecutor() as pool:
        reply = pool.submit(polls, cluster, minute, node=0)
        wait_until(lambda: not flag.exists(), "the answer to be stamped")
        with paused([psutil.Process(cluster.pid(0))]):  # Or the node would end its serving process as hung.
            answer = ok(reply.result())
    require(answer["stale"], "it is over 3 s old, and says that it is fresh")
