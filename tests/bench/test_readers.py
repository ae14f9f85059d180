import json
import os
import subprocess

import pytest

from tests.cluster import KESTREL

WINDOWS = ["--lateness", "2s", "--ahead", "2s"]


@pytest.mark.parametrize(("dashboards", "flood"), [("in-step", "large"), ("skewed --revalidate", "history")])
def test_dashboards_a_large_advertiser_and_a_flood_are_answered_and_checked(start_cluster, dashboards, flood):
    cluster = start_cluster(*WINDOWS)
    flags = ["--scale", "0.002", "--advertisers", "20", "--warm-up", "6s", "--duration", "3s", "--history", "1000"]
    flags += ["--dashboards", *dashboards.split(), "--large", "500", "--flood", flood, "--flood-clients", "2", *WINDOWS]
    command = [*KESTREL, "bench", "--url", cluster.gateways[0], "--start-at", "now", "--no-replay", "--json", *flags]
    output = subprocess.check_output(command, env={**os.environ, "KESTREL_TOKEN": cluster.admin_token})
    figures = json.loads(output)
    assert figures["ok"] and figures["dashboards"]["windows_checked"]
    assert figures["large"]["top_p50_ms"] and figures["large"]["freshness_p50_ms"]
    assert [row["flood"] for row in figures["floods"]] == [flood]
