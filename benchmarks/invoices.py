"""A month's invoices, beside a bucket: `python -m benchmarks.invoices [--kestrel COMMAND] [--advertisers N]`.

Every advertiser has rates, and 20 events in 10 campaigns. The bucket is the tests' server, so set KESTREL_TEST_MINIO.
`--kestrel` is the command of another release. The journal's time is what it needs after the last invoice.
"""

import argparse
import asyncio
import json
import os
import tempfile
import time
from pathlib import Path

from benchmarks.budgets import cpu_seconds, for_each, issue
from kestrel.bench.cluster import LocalCluster, local_cluster
from kestrel.bench.events import advertiser_name
from kestrel.client import AsyncClient
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.times import now_ms
from tests import s3

BUCKET, EVENTS_EACH, CAMPAIGNS_EACH, ADVERTISERS_IN_BATCH = "invoices", 20, 10, 200


async def fill(client: AsyncClient, advertisers: int) -> None:
    rates, now = {"currency": "USD", "cpm": "2.50", "cpc": "0.40"}, now_ms()
    await for_each(
        range(advertisers), lambda n: client.call("PUT", f"/v1/advertisers/{advertiser_name(n)}/rates", rates)
    )
    for first in range(0, advertisers, ADVERTISERS_IN_BATCH):
        await client.send(
            [
                {"id": f"{number}-{each}", "type": "impression", "advertiser": advertiser_name(number)}
                | {"campaign": f"c{each % CAMPAIGNS_EACH}", "time": now - (2 + each) * DAY_MINUTES * MINUTE_MS}
                for number in range(first, min(advertisers, first + ADVERTISERS_IN_BATCH))
                for each in range(EVENTS_EACH)
            ]
        )


async def until_idle(cluster: LocalCluster) -> None:
    """Until the nodes use less than a third of a core."""
    while True:
        used = cpu_seconds(cluster)
        await asyncio.sleep(3)
        if cpu_seconds(cluster) - used < 1:
            return


async def measure(cluster: LocalCluster, advertisers: int) -> dict[str, float]:
    async with AsyncClient(list(cluster.access().gateways), cluster.description()["admin_token"]) as client:
        await fill(client, advertisers)
        await until_idle(cluster)
        found = await issue(client, cluster, advertisers)
        began, used = time.monotonic(), cpu_seconds(cluster)
        await until_idle(cluster)
        after = {"journal_seconds": time.monotonic() - began - 3, "journal_cpu_seconds": cpu_seconds(cluster) - used}
    return found | {name: round(value, 1) for name, value in after.items()}


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kestrel")
    parser.add_argument("--advertisers", type=int, default=12_000, help="default: %(default)s")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, s3.Server(Path(folder) / "s3") as server:
        server.client.create_bucket(Bucket=BUCKET)
        os.environ.update(
            {name: value for name, value in s3.environment(server.endpoint).items() if name != "PYTHONPATH"}
        )
        up = ["--nodes", "3", "--partitions", "6", "--port", "13500", "--archive", f"s3://{BUCKET}/history"]
        async with local_cluster(
            Path(folder) / "cluster", up, kestrel=[options.kestrel] if options.kestrel else ()
        ) as cluster:
            print(json.dumps(await measure(cluster, options.advertisers)))


if __name__ == "__main__":
    asyncio.run(main())
