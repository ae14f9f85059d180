"""After a suspend, streams call old counts fresh."""

import json
import time

import psutil

from kestrel.times import now_ms
from tests.known_bugs.clusters import children, paused, with_startup_code
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import Stream

LEAVES_OUT_SLEEP = """
import os, time
time.monotonic = lambda real=time.monotonic: real() - float(open(os.environ["ASLEEP"]).read())
"""


@known_bug("ages are measured by a clock that stands still in a suspend")
def test_a_stream_is_stale_after_a_suspend(start_cluster, tmp_path):
    cluster, asleep = start_cluster("--partitions", "1"), tmp_path / "asleep"
    sleeper = (cluster.index(cluster.leader(0)) + 1) % 3
    asleep.write_text("0")
    cluster.restart(sleeper, env=with_startup_code(tmp_path, LEAVES_OUT_SLEEP) | {"ASLEEP": str(asleep)})
    cluster.wait_healthy()
    with Stream(cluster, sleeper, advertiser="a1") as stream:
        stream.until(lambda message: not message["stale"])
        serving = children(cluster, sleeper, "serving")
        with paused([*serving, psutil.Process(cluster.pid(sleeper))]):
            began = time.monotonic()
            cluster.kill(*{0, 1, 2} - {sleeper})  # It hears from nobody when it wakes.
            time.sleep(5)
            asleep.write_text(str(time.monotonic() - began))
        woke, claims = now_ms(), []
        for line in stream.response:
            if line.startswith(b"data:"):
                if (message := json.loads(line[5:])).get("stale", True):
                    break
                claims.append((now_ms() - woke, message["age_ms"]))
    late = [age for arrived, age in claims if arrived > 500]  # Earlier ones may have been sent before the suspend.
    require(not late, f"counts of over 5 s ago came with stale=false, and age_ms of {late}")
