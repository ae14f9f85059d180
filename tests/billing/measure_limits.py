"""How long the largest billing and token requests hold each node's loop: `python -m tests.billing.measure_limits`.

Another process asks each node for `/readyz` every 2 ms, and keeps the longest wait.
"""

import contextlib
import http.client
import multiprocessing
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from tests.billing.test_limits import RATES, largest_rates
from tests.cluster import Cluster, event
from tests.serving.reading import MINUTE, ok, save, this_minute

LINES, TOKENS = 480_000, 30_000


def probe(url: str, longest) -> None:
    connection = http.client.HTTPConnection(urlsplit(url).netloc)
    while True:
        began = time.perf_counter()
        connection.request("GET", "/readyz")
        connection.getresponse().read()
        longest.value = max(longest.value, time.perf_counter() - began)
        time.sleep(0.002)


def main(cluster: Cluster, cleanup: contextlib.ExitStack) -> None:
    longest = [multiprocessing.Value("d") for _ in cluster.gateways]
    for url, value in zip(cluster.gateways, longest, strict=True):
        (prober := multiprocessing.Process(target=probe, args=(url, value), daemon=True)).start()
        cleanup.callback(prober.kill)
    gateway = (cluster.index(cluster.leader(0)) + 1) % 3

    def timed(label: str, work: Callable[[], object]) -> None:
        for value in longest:
            value.value = 0
        began, term = time.perf_counter(), cluster.status()["partitions"][0]["term"]
        work()
        took, _ = time.perf_counter() - began, time.sleep(3)
        waits = ", ".join(f"{1000 * value.value:.0f}" for value in longest)
        terms = cluster.status()["partitions"][0]["term"] - term
        print(f"{label}: {took:.1f} s; longest waits {waits} ms; {terms} changes of leader", flush=True)

    def call(method: str, path: str, body: object = None) -> Callable[[], object]:
        def send() -> None:
            reply = cluster.request(method, path, body, node=gateway, timeout=600)
            assert reply.status < 300, reply.body[:300]

        return send

    bodies, start = [largest_rates(str(n)) for n in range(1, 6)], this_minute() - 60 * MINUTE
    timed("nothing", lambda: time.sleep(3))
    timed("PUT rates", call("PUT", RATES, bodies[0]))
    with ThreadPoolExecutor(32) as pool:
        timed("4 such PUTs at once", lambda: list(pool.map(lambda body: call("PUT", RATES, body)(), bodies[1:])))
        for first in range(0, LINES, 20_000):
            save(
                cluster, [event(f"k{n}", "huge", f"campaign-{n:06}", time=start) for n in range(first, first + 20_000)]
            )
        list(pool.map(lambda _: call("POST", "/v1/tokens", {"kind": "ingest", "name": "n" * 200})(), range(TOKENS)))
    timed("GET history", call("GET", f"{RATES}/history"))
    timed("POST invoice", call("POST", "/v1/invoices", {"advertiser": "huge", "from": start, "to": start + MINUTE}))
    path = "/v1/invoices/" + ok(cluster.get("/v1/invoices", {"advertiser": "huge"}))["invoices"][0]["id"]
    timed("GET invoice", call("GET", path))
    timed("verify", call("POST", f"{path}/verify"))
    timed("evidence", call("GET", f"{path}/evidence"))
    timed("spend", call("GET", "/v1/spend"))
    timed("GET tokens", call("GET", "/v1/tokens"))
    issuer, cluster.admin_token = cluster.admin_token.split(".")[2], cluster.token("admin")
    timed("revoking their issuer", call("DELETE", f"/v1/tokens/{issuer}?keep_issued=true"))
    timed("cut of retention", call("POST", "/v1/settings", {"retention": "20m", "cut": True, "accept_loss": True}))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        main(stack.enter_context(Cluster(Path(folder), "--partitions", "1")), stack)
