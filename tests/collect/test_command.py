"""`kestrel collect` as a process: its queue, its workers, its keys, and what it loses."""

import asyncio
import contextlib
import errno
import http.client
import itertools
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from kestrel.client import diskqueue
from kestrel.collect import worker
from kestrel.collect.figures import Figures
from kestrel.collect.hits import Answer, Hit, Outcome
from kestrel.collect.repeats import Repeats
from kestrel.errors import Unreachable
from kestrel.times import now_ms
from tests.cluster import KESTREL, wait_until
from tests.collect.collector import KEY, counted, ticket
from tests.docs.pages import ROOT, examples
from tests.launch.certificates import make_certificates

SHOP = "https://shop.example/boots"


def logged(cluster, advertiser):
    reply = cluster.get("/v1/log", {"advertiser": advertiser, "from": now_ms() - 3_600_000, "to": now_ms() + 60_000})
    return [json.loads(line)["event"] for line in reply.body.splitlines()] if reply.status == 200 else []


@contextlib.contextmanager
def visitors(collector, advertiser):
    """Gives the ids of the hits that were marked as queued, while eight connections keep making more."""
    queued, ids, stop = set(), itertools.count(), threading.Event()

    def visit():
        while not stop.wait(0.01):
            with contextlib.suppress(OSError, http.client.HTTPException), collector.connect() as connection:
                while not stop.is_set():
                    connection.request("GET", f"/t/impression/{ticket(name := str(next(ids)), advertiser=advertiser)}")
                    if (response := connection.getresponse()).getheader("Kestrel-Queued") == "true":
                        queued.add(name)
                    response.read()

    with ThreadPoolExecutor(8) as pool:
        running = [pool.submit(visit) for _ in range(8)]
        try:
            yield queued
        finally:
            stop.set()
        for each in running:
            each.result()


def test_no_queued_hit_is_lost_to_kills_or_an_outage(start_cluster, collect):
    cluster = start_cluster("--partitions", "1")
    collector = collect("--workers", "3", cluster=cluster.dir)
    with visitors(collector, "acme") as queued:

        def more():
            wanted = len(queued) + 300
            wait_until(lambda: len(queued) > wanted, "more hits")

        more()
        collector.workers[0].kill()
        more()
        collector.kill()
        collector.start("--workers", "3")
        more()
        cluster.stop()
        more()
        collector.kill()
        collector.start("--workers", "2")
        more()
        collector.process.terminate()
        assert collector.process.wait(60) == 0
    collector.start("--workers", "1")
    cluster.start()
    wait_until(lambda: queued <= {each["id"] for each in logged(cluster, "acme")}, "all queued hits", timeout=120)
    wait_until(lambda: counted(cluster, "acme") == (len({each["id"] for each in logged(cluster, "acme")}), 0))


def test_a_link_counts_once_however_late_it_is_repeated(shared_cluster, collect):
    collector = collect("--trust-proxy", "127.0.0.0/8", cluster=shared_cluster.dir)
    token = ticket(advertiser="late", url=SHOP, time=now_ms() - 20 * 60_000)
    for method in "GET", "POST", "GET":
        pixel = collector.request(f"/t/impression/{token}", method, X_Forwarded_For="198.51.100.7")
        click = collector.request(f"/t/click/{token}", method, X_Forwarded_For="198.51.100.7")
        assert (pixel.status, pixel.body[:6], click.status, click.headers["Location"]) == (200, b"GIF89a", 302, SHOP)
        assert {each.headers["Cache-Control"] + each.headers["Kestrel-Queued"] for each in (pixel, click)} == {
            "no-storetrue"
        }
    head = collector.request(f"/t/click/{ticket('t2', advertiser='late', url=SHOP)}", "HEAD")
    assert (head.status, head.headers["Kestrel-Queued"]) == (302, None)
    collector.request(f"/t/impression/{ticket('last', advertiser='late', time=now_ms() - 20 * 60_000)}")
    wait_until(lambda: "last" in {each["id"] for each in logged(shared_cluster, "late")})
    wait_until(lambda: counted(shared_cluster, "late") == (2, 1))
    assert {each["ip"] for each in logged(shared_cluster, "late") if each["id"] == "t1"} == {"198.51.100.7"}


def test_repeats_in_an_outage_take_no_room_and_the_first_use_decides(start_cluster, collect):
    (cluster := start_cluster("--partitions", "1")).stop()
    flags = "--workers", "3", "--trust-proxy", "127.0.0.0/8", "--queue-bytes", "6000"
    collector, link = collect(*flags, cluster=cluster.dir), f"/t/click/{ticket(url=SHOP)}"
    assert collector.request(link, X_Forwarded_For="198.51.100.7").headers["Kestrel-Queued"]
    for _ in range(2):
        assert all(collector.request(link, X_Forwarded_For="203.0.113.9").headers["Kestrel-Queued"] for _ in range(50))
        assert collector.metric("repeated") == 50
        collector.kill()
        collector.start(*flags)
    assert collector.request(f"/t/click/{ticket('t2')}").headers["Kestrel-Queued"]
    cluster.start()
    wait_until(lambda: counted(cluster, "acme") == (0, 2) and not collector.metric("waiting"), timeout=120)
    assert {each["ip"] for each in logged(cluster, "acme") if each["id"] == "t1"} == {"198.51.100.7"}


def test_a_repeated_link_whose_event_is_rejected_is_written_down_once(shared_cluster, collect):
    collector, token = collect(cluster=shared_cluster.dir), ticket(advertiser="rejected", types=["unheard_of"])
    with socket.create_connection(("127.0.0.1", collector.port)) as connection:  # Many share one sync.
        connection.sendall(f"GET /t/unheard_of/{token} HTTP/1.1\r\n\r\n".encode() * 100)
        connection.shutdown(socket.SHUT_WR)
        with connection.makefile("rb") as answers:
            assert answers.read().count(b"Kestrel-Queued: true") == 100
    wait_until(lambda: collector.metric("rejected_total") and not collector.metric("waiting"))
    assert len((collector.folder / "queue/0/rejects.ndjson").read_text().splitlines()) == 1


def test_the_memory_of_repeats_holds_a_full_queue_and_mistakes_no_ticket_for_another():
    repeats, use = Repeats(16 << 20), {"id": 0, "type": "click", "advertiser": "a", "campaign": "c", "time": 1}

    def digest(**changes):
        return repeats.digest(json.dumps(use | changes).encode())

    digests = [digest(id=number) for number in range((16 << 20) // 400)]
    for each in digests:
        assert each not in repeats
        repeats.add(each)
    assert all(each in repeats for each in digests) and digest(ip="another", seen=2) in repeats
    assert not any(digest(**{name: "another"}) in repeats for name in use)


@pytest.mark.parametrize(("folder", "is_known"), [("0/fresh", True), ("12/retries", True), ("0.old/fresh", False)])
def test_a_start_remembers_only_the_tickets_that_a_worker_will_send(tmp_path, folder, is_known):
    """Bug 1584."""
    event = json.dumps({"id": "1", "type": "click", "advertiser": "a", "campaign": "c", "time": 1}).encode()
    (tmp_path / folder).mkdir(parents=True)
    (tmp_path / folder / f"1{diskqueue.SUFFIX}").write_bytes(diskqueue.HEADER + diskqueue.lines_of([event]))
    (repeats := Repeats(0)).add_queued(tmp_path)
    assert (repeats.digest(event) in repeats) == is_known


@pytest.mark.parametrize("language", ["python", "js", "go"])
def test_the_manuals_tickets_count(shared_cluster, collect, tmp_path, language):
    (source := tmp_path / f"ticket.{language}").write_text(*examples("docs/tracking.md", language))
    command = {"python": (sys.executable, "-W", "error"), "js": ("node",), "go": ("go", "run")}[language]
    libraries = ROOT / ".tools/tickets/usr/share"
    environment = {"TICKET_KEY": KEY, "NODE_PATH": f"{libraries}/nodejs"}
    environment |= {"GOPROXY": "off", "GOCACHE": f"{ROOT}/.tools/go-cache"}
    library = "github.com/golang-jwt/jwt"
    module = f"module ticket\nrequire {library}/v4 v4.0.0\nreplace {library}/v4 => {libraries}/gocode/src/{library}\n"
    (tmp_path / "go.mod").write_text(module)
    token = subprocess.check_output([*command, source], cwd=tmp_path, env=os.environ | environment, text=True).strip()
    collector, (_, before) = collect(cluster=shared_cluster.dir), counted(shared_cluster, "acme")
    assert collector.request(f"/t/click/{token}").headers["Location"] == SHOP
    wait_until(lambda: counted(shared_cluster, "acme") == (0, before + 1))


def test_it_goes_on_queueing_when_its_token_is_refused(shared_cluster, collect):
    named = {"KESTREL_URL": shared_cluster.gateways[0], "KESTREL_TOKEN": "wrong"}
    collector = collect(cluster=named)
    assert collector.request(f"/t/click/{ticket('1', advertiser='denied')}").headers["Kestrel-Queued"]
    wait_until(lambda: "refuses the token" in collector.log.read_text())
    assert collector.request(f"/t/click/{ticket('2', advertiser='denied')}").headers["Kestrel-Queued"]
    collector.kill()
    named["KESTREL_TOKEN"] = shared_cluster.token("ingest")
    collector.start("--workers", "1")
    wait_until(lambda: counted(shared_cluster, "denied") == (0, 2))


def test_another_cluster_at_one_address_does_not_end_the_sending(shared_cluster, start_cluster, collect):
    urls = f"{start_cluster('--partitions', '1').gateways[0]},{shared_cluster.gateways[0]}"
    collector = collect(cluster={"KESTREL_URL": urls, "KESTREL_TOKEN": shared_cluster.token("ingest")})
    for number in range(1, 5):
        collector.request(f"/t/click/{ticket(str(number), advertiser='mixed')}")
        wait_until(lambda: counted(shared_cluster, "mixed") == (0, number))  # noqa: B023
    assert not collector.metric("stopped")


@pytest.mark.parametrize("trouble", ["full", "unwritable"])
def test_without_a_queue_a_click_is_still_redirected(collect, trouble):
    collector = collect("--queue-bytes", "1")
    if trouble == "full":
        assert collector.request(f"/t/impression/{ticket('first')}").headers["Kestrel-Queued"]
    else:
        shutil.rmtree(collector.folder / "queue")
    replies = [collector.request(f"/t/{kind}/{ticket(url=SHOP)}") for kind in ("click", "impression")]
    assert [(each.status, each.headers["Kestrel-Queued"]) for each in replies] == [(302, None), (503, None)]
    assert (collector.metric("redirected_unqueued"), collector.metric("refused_unqueued")) == (1, 1)
    assert collector.request("/healthz").status == 200


@pytest.mark.parametrize("trouble", ["fails", "hangs"])
def test_a_hit_whose_sync_does_not_succeed_is_not_marked_but_is_kept(tmp_path, monkeypatch, trouble):
    def no_cluster():
        raise Unreachable("no cluster")

    def fsync(_):
        if not is_mended.is_set() and trouble == "fails":
            raise OSError(errno.EIO, "Input/output error")
        is_mended.wait()

    async def click(port, name):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer):
            writer.write(f"GET /t/click/{ticket(name, url=SHOP, time=served)} HTTP/1.0\r\n\r\n".encode())
            answer = await reader.read()
        assert answer.startswith(b"HTTP/1.1 302")
        return b"Kestrel-Queued" in answer

    async def check(listener):
        config = worker.Config(tmp_path, tmp_path, 1 << 20, 1, [], None, no_cluster)
        running = worker.Worker(config, 0, [KEY.encode()], Figures(1), Repeats(0))
        task = asyncio.create_task(running.run(listener, None, bool))
        try:
            assert not any([await click(listener.getsockname()[1], name) for name in ("t1", "t1", "t2")])
        finally:
            is_mended.set()
        while not await click(listener.getsockname()[1], "t3"):
            pass
        task.cancel()
        await asyncio.wait([task])
        assert any(b'"id":"t2"' in path.read_bytes() for path in tmp_path.glob("0/*/*.events"))

    is_mended, served = threading.Event(), now_ms()
    monkeypatch.setattr(os, "fsync", fsync)
    monkeypatch.setattr(worker, "SYNC_PATIENCE_S", 0.2)
    monkeypatch.setattr(worker, "LAST_SENDS_S", 0.01)
    monkeypatch.setattr(worker, "_most_connections", lambda: 10)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        asyncio.run(asyncio.wait_for(check(listener), 60))


async def test_a_repeat_is_not_marked_if_the_first_use_beside_it_found_no_room(tmp_path):
    async def take_one(events):
        return min(1, len(events))

    def hits(*ids):
        use = {"type": "click", "advertiser": "a", "campaign": "c", "time": 1}
        return [Hit(Outcome.QUEUED, Answer(204), use | {"id": each}) for each in ids]

    config = worker.Config(tmp_path, tmp_path, 1 << 20, 1, [], None, bool)
    put = worker.Worker(config, 0, [KEY.encode()], Figures(1), Repeats(0))._put
    sender = SimpleNamespace(put_while_room=take_one, obstacle="")
    assert [is_queued for is_queued, _ in await put(sender, hits(*"abab"))] == [True, False, True, False]
    assert await put(sender, hits(*"ab")) == [(True, True), (True, False)]


def test_sighup_reads_the_keys_again_unless_they_are_faulty(collect):
    collector, new = collect("--workers", "2"), "n" * 32

    def statuses(key):
        return {collector.request(f"/t/impression/{ticket(key=key)}").status for _ in range(20)}

    assert statuses(new) == {403}
    collector.keys.write_text(new)
    collector.process.send_signal(signal.SIGHUP)
    wait_until(lambda: (statuses(new), statuses(KEY)) == ({200}, {403}))
    collector.keys.write_text("short")
    collector.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "keeping the earlier keys" in collector.log.read_text())
    for each in collector.workers:
        each.kill()
    assert wait_until(lambda: collector.log.read_text().count("has ended") == 2) and statuses(new) == {200}


def test_it_serves_tls(collect, tmp_path):
    files = make_certificates(tmp_path)
    collector = collect(*itertools.chain(*((f"--tls-{name}", path) for name, path in files.items())))
    context = ssl.create_default_context(cafile=files["ca"])
    with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", collector.port, context=context)) as connection:
        for _ in range(2):
            connection.request("GET", f"/t/impression/{ticket()}")
            assert (response := connection.getresponse()).read()[:3] == b"GIF" and response.getheader("Kestrel-Queued")


def test_it_says_why_it_cant_start(collect, tmp_path):
    collector = collect()
    usual = *KESTREL, "collect", "--dir", tmp_path, "--key-file", collector.keys, "--queue-dir", tmp_path / "queue"
    with socket.create_server(("127.0.0.1", 0)) as probe:
        free = str(probe.getsockname()[1])
    for flags, cause in (
        (("--port", str(collector.port)), "can't listen on port"),
        (("--port", free), "another sender is using"),
        (("--port", free, "--host", "0.0.0.0"), "--plaintext"),
    ):
        done = subprocess.run([*usual, *flags], capture_output=True, text=True, timeout=60)
        assert done.returncode == 1 and cause in done.stderr and "Traceback" not in done.stderr
