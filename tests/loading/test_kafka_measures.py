"""A consumer stops rather than drop a key that a sum reads."""

import subprocess

from tests.cluster import KESTREL, event, wait_until
from tests.loading.test_kafka import brokers  # noqa: F401
from tests.serving.reading import ok, this_minute


def test_a_price_that_is_part_of_the_id_reaches_its_sum(start_cluster, brokers, tmp_path):  # noqa: F811
    def clicks():
        query = {"advertiser": "a1", "from": minute, "to": minute + 60_000, "step": "total"}
        campaigns = ok(cluster.get("/v1/counts", query))["windows"][0]["campaigns"]
        return campaigns.get("c1", {}).get("types", {}).get("click", {}).get("sum")

    cluster, minute = start_cluster("--partitions", "1"), this_minute()
    assert cluster.cli("replay", "--sum", "click=price", "--from", "1h", "--yes").returncode == 0
    wait_until(lambda: all(ok(cluster.get("/v1/measured-fields", node=n))["sums"] for n in range(3)), "the sum")
    brokers.produce([event("e", type="click", time=minute, price=2.5)])
    flags = "--brokers", brokers.address, "--topic", "events", "--group", "g", "--map", "id=id+price"
    command = [*KESTREL, "consume", "--dir", str(cluster.dir), *flags, "--drop-unmapped"]
    stopped = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert stopped.returncode == 1 and "pass --amount price" in stopped.stderr and not clicks()
    with subprocess.Popen([*KESTREL, "consume", "--dir", str(cluster.dir), *flags], cwd=tmp_path) as consumer:
        try:
            assert wait_until(clicks, "the click") == "2.500000"
        finally:
            consumer.kill()
