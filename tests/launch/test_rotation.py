"""Replacing the secret of a running cluster, by the manual's steps."""

import contextlib
import http.client
import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from kestrel.cluster.identity import read_cluster
from kestrel.cluster.records import MEMBERS, Member
from kestrel.control.messages import AskCheckIn, CheckIn
from kestrel.errors import Unreachable
from kestrel.http.tokens import Kind, Tokens
from kestrel.meta import codec
from kestrel.meta.sqlite import SqliteStore
from kestrel.net.admission import Origin, Unchecked
from kestrel.net.rpc import Network
from tests.cluster import event, wait_until

NEXT = "the next secret of this cluster"
ADVERTISERS = [f"a{number}" for number in range(6)]


class Load:
    """A sender and a reader at each gateway, on lasting connections.

    A starved test machine may answer 429 or 503, so those are tried again. A rotation could cause them only by dropping
    a connection between nodes, which the test looks for in the logs.
    """

    def __init__(self, cluster, token):
        self.token, self.sent, self.rounds = token, [], [0] * len(cluster.gateways)
        self._ids, self._stop = itertools.count(), threading.Event()
        self.start = time.time_ns() // 60_000_000_000 * 60_000
        self._pool = ThreadPoolExecutor()
        self._work = [self._pool.submit(self._run, *each) for each in enumerate(cluster.gateways)]

    def go_on(self):
        before = list(self.rounds)

        def further():
            for work in self._work:
                assert not work.done(), work.exception()
            return all(now > was + 3 for now, was in zip(self.rounds, before, strict=True))

        wait_until(further, "more requests")

    def close(self):
        self._stop.set()
        self._pool.shutdown()
        for work in self._work:
            work.result()

    def counts(self, advertiser):
        return f"/v1/counts?advertiser={advertiser}&from={self.start}&to={self.start + 3_600_000}&step=total"

    def _run(self, index, url):
        with connect(url) as sender, connect(url) as reader:
            while not self._stop.wait(0.02):
                batch = [event(f"e{next(self._ids)}", advertiser) for advertiser in ADVERTISERS * 20]
                for connection, path, body in (sender, "/v1/events", batch), (reader, self.counts("a0"), None):
                    if (answer := settled(connection, path, self.token, body))[0] != 200:
                        raise RuntimeError(answer)
                self.sent.append(len(batch))
                self.rounds[index] += 1


def connect(url):
    return contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=60))


def ask(connection, path, token, body=None):
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
    response = connection.getresponse()
    return response.status, response.read()


def settled(*request):
    return wait_until(lambda: (answer := ask(*request))[0] not in (429, 503) and answer, "an answer")


def run(cluster, *arguments):
    result = cluster.cli(*map(str, arguments))
    assert result.returncode == 0, result.stderr
    return result.stdout.strip()


def late_receipt(cluster, name):
    late = [event(name, "late", time=time.time_ns() // 1_000_000 - 86_400_000)]
    with connect(cluster.gateways[0]) as connection:
        return "/v1/receipts/" + json.loads(settled(connection, "/v1/events", cluster.admin_token, late)[1])["receipt"]


def alarms(cluster):
    return " ".join(problem["what"] for problem in cluster.status()["problems"])


async def is_heard_with(secret, cluster):
    async def resolve(name):
        return f"127.0.0.1:{cluster.port + 1}"

    store, as_n1 = SqliteStore(cluster.dir / "meta.sqlite"), Unchecked()
    n1 = codec.decode((await store.get(MEMBERS + "n1")).value, Member, "n1")
    as_n1.origin = Origin((await read_cluster(store)).id, n1.name, n1.address, n1.run, n1.level)
    await store.close()
    network = Network("outsider", secret, resolve, None, as_n1)
    try:
        return bool(await network.call("n0", AskCheckIn(), CheckIn, 30))
    except Unreachable:
        return False
    finally:
        await network.close()


async def test_no_request_fails_and_then_the_old_secret_is_refused(start_cluster):
    cluster = start_cluster()
    cluster.wait_healthy()
    current, following = cluster.dir / "secret", cluster.dir / "secret.next"
    old_secret, old_admin, old_receipt = current.read_text(), cluster.admin_token, late_receipt(cluster, "before")
    old_ingest = run(cluster, "token", "ingest")
    with contextlib.ExitStack() as stack:
        load = stack.enter_context(contextlib.closing(Load(cluster, old_admin)))
        load.go_on()
        following.write_text(NEXT + "\n")
        run(cluster, "cluster", "wait", "--secret", following)
        wait_until(lambda: cluster.reload() or cluster.admin_token != old_admin, "cluster.json to follow")
        assert cluster.post("/v1/secret/retire", {}, token=old_admin).status == 409
        laundered = cluster.post("/v1/tokens", {"kind": "admin"}, token=old_admin).json()["token"]
        new_receipt, load.token = late_receipt(cluster, "during"), run(cluster, "token", "admin")
        load.go_on()
        reader, sender, stream = (stack.enter_context(connect(cluster.gateways[1])) for _ in range(3))
        for _ in range(2):
            assert settled(reader, load.counts("a0"), old_admin)[0] == 200
            assert settled(sender, "/v1/events", old_ingest, [event("kept", "other")])[0] == 200
        stream.request("GET", "/v1/counts/stream?advertiser=a0", headers={"Authorization": f"Bearer {old_admin}"})
        messages = stream.getresponse()
        assert messages.status == 200 and cluster.get(old_receipt).status == 200

        unconfirmed = cluster.cli("cluster", "retire-secret")
        assert unconfirmed.returncode == 1 and "2 valid ones" in unconfirmed.stderr
        assert await is_heard_with(old_secret, cluster)
        run(cluster, "cluster", "retire-secret", "--yes")
        load.go_on()

        with contextlib.suppress(OSError, http.client.IncompleteRead):
            messages.read()
        assert ask(reader, load.counts("a0"), old_admin)[0] == 401
        assert ask(sender, "/v1/events", old_ingest, [event("kept", "other")])[0] == 401
        for node, token in itertools.product(range(3), (old_admin, laundered, Tokens(old_secret).mint(Kind.ADMIN))):
            assert cluster.get("/v1/token", node=node, token=token).status == 401
        assert (cluster.get(old_receipt).status, cluster.get(new_receipt).status) == (404, 200)
        assert not await is_heard_with(old_secret, cluster) and await is_heard_with(NEXT, cluster)
        assert [each["state"] for each in cluster.get("/v1/tokens").json()["tokens"]] == ["retired", "retired", "valid"]
        wait_until(lambda: f"mv {following} {current}" in alarms(cluster), "the advice to finish")
        following.replace(current)
        wait_until(lambda: "secret" not in alarms(cluster), "the advice to go")
        load.go_on()
    totals = [cluster.get(load.counts(name)).json()["windows"][0]["campaigns"]["c1"] for name in ADVERTISERS]
    assert sum(each["impressions"] for each in totals) == sum(load.sent)
    assert cluster.logs(10_000).count("dropping the connection") == 1, "only the outsider's"

    cluster.stop()
    current.write_text(old_secret)
    with pytest.raises(RuntimeError, match="has another secret"):
        cluster.start()
    following.write_text(NEXT)
    (cluster.dir / "meta.sqlite").unlink()
    cluster.start("--recover-metadata")
    assert (cluster.get("/v1/token", token=old_admin).status, cluster.get(new_receipt).status) == (401, 200)


def test_mistakes_cut_no_node_off(start_cluster, tmp_path):
    cluster = start_cluster()
    current, apart = cluster.dir / "secret", tmp_path / "secret"
    apart.write_text(current.read_text())
    cluster.add_node("--secret-file", str(apart))
    cluster.wait_healthy()
    current.write_text("short")
    wait_until(lambda: "16 characters or more" in alarms(cluster), "the short secret to be reported")
    current.write_text(NEXT)
    wait_until(lambda: "lacks the cluster's secret" in alarms(cluster), "the overwritten file to be reported")
    wait_until(lambda: cluster.send([event("e1")]).status == 200, "an event to be saved")

    token = Tokens(NEXT).mint(Kind.ADMIN)
    wait_until(lambda: "1 nodes, such as n3" in cluster.post("/v1/secret/retire", {}, token=token).json()["detail"])
    waiting = "cluster", "wait", "--secret", str(current), "--timeout", "2s"
    wait_until(lambda: "n3 lacks that secret" in cluster.cli(*waiting).stderr, "the wait to name the node")
    apart.write_text(NEXT)
    run(cluster, "cluster", "wait", "--secret", str(current))
    cluster.admin_token = token
    run(cluster, "cluster", "retire-secret", "--yes")
    cluster.restart(3)
    cluster.wait_healthy()
    wait_until(lambda: "secret" not in alarms(cluster), "the alarms to end")
