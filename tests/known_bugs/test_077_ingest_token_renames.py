"""With an ingest token, `kestrel send` of a rotated log counts shipped pixels again under a cleaned name."""

import json
import os
import subprocess

from tests.cluster import KESTREL, event
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import ok, save


@known_bug("an ingest token may not list the advertisers")
def test_sending_a_shipped_log_with_an_ingest_token_counts_nothing_twice(start_cluster, tmp_path):
    cluster, log = start_cluster("--partitions", "1"), tmp_path / "kestrel.ndjson.1"
    save(cluster, [shipped := event("e1", "Acme\u00a0Ltd")])
    log.write_text(json.dumps(shipped) + "\n")
    env = os.environ | {"KESTREL_URL": cluster.gateways[0], "KESTREL_TOKEN": cluster.token("ingest")}
    result = subprocess.run([*KESTREL, "send", log], env=env, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0 or "--verbatim" in result.stderr, result.stderr
    names = [each["advertiser"] for each in ok(cluster.get("/v1/advertisers"))["advertisers"]]
    require(names == [shipped["advertiser"]], f"one event is counted for {names}")
