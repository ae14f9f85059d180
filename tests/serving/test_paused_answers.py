"""An answer that a pause catches between its stamp and its write states its real age."""

import contextlib
import gzip
import http.client
import json
import socket

import psutil
import pytest

from tests.cluster import wait_until
from tests.gateway.harness import request
from tests.known_bugs.clusters import QUICK, clicks, paused, polls, with_startup_code
from tests.serving.reading import save, this_minute

MINUTE = 60_000
PAUSING = """
import os, time
from kestrel.serving import render

is_stale = render.is_stale

def after_a_pause(age_ms):
    if os.path.exists({flag!r}):
        seconds = float(open({flag!r}).read())
        os.unlink({flag!r})
        time.sleep(seconds)
    return is_stale(age_ms)

render.is_stale = after_a_pause
"""


class Pauses:
    def __init__(self, cluster, folder):
        self.cluster, self._flag, self.minute = cluster, folder / "pause", this_minute()
        cluster.restart(0, env=with_startup_code(folder, PAUSING.format(flag=str(self._flag))))
        wait_until(lambda: cluster.get("/healthz", node=0).status == 200, "the node to start")
        save(cluster, clicks(1, self.minute))

    def counts(self, minutes=1, more=""):
        end = self.minute + MINUTE
        return f"/v1/counts?advertiser=a1&from={end - minutes * MINUTE}&to={end}{more}"

    @contextlib.contextmanager
    def answer(self, path, seconds=3.6, version=b"1.1", **headers):
        (draft := self._flag.with_suffix(".draft")).write_text(str(seconds))
        draft.rename(self._flag)
        with socket.create_connection(("127.0.0.1", self.cluster.port), timeout=30) as client:
            data = request("GET", path, token=self.cluster.admin_token, **headers)
            client.sendall(data.replace(b"HTTP/1.1", b"HTTP/" + version))
            wait_until(lambda: not self._flag.exists(), "the answer to be stamped")
            node = psutil.Process(self.cluster.pid(0))
            is_in_child = path.startswith("/v1/counts")
            # The node would end its serving process as hung.
            with paused([node]) if is_in_child else contextlib.nullcontext():
                awaited = b"data: " if "/stream" in path else b"HTTP"
                wait_until(lambda: awaited in client.recv(4096, socket.MSG_PEEK), "the answer to be written")
            with http.client.HTTPResponse(client) as reply:
                reply.begin()
                assert reply.status == 200
                yield reply


@pytest.fixture
def pauses(start_cluster, tmp_path):
    return Pauses(start_cluster(*QUICK), tmp_path)


@pytest.mark.parametrize(("minutes", "more"), [(1, ""), (1, "&top=3"), (10_080, "")])
def test_counts_say_that_they_are_stale(pauses, minutes, more):
    with pauses.answer(pauses.counts(minutes, more)) as reply:
        assert reply.chunked == (minutes > 1)
        answer = json.load(reply)
    assert (answer["stale"], answer["age_ms"] > 3600, len(answer["windows"])) == (True, True, minutes)


def test_a_shorter_pause_shows_in_the_age(pauses):
    with pauses.answer(pauses.counts(60), seconds=1.5, Accept_Encoding="gzip") as reply:
        assert json.loads(gzip.decompress(reply.read()))["age_ms"] > 1500


def test_every_row_of_a_csv_says_so(pauses):
    with pauses.answer(pauses.counts(10_080, "&format=csv")) as reply:
        assert reply.headers["Kestrel-Stale"] == "true"
        assert [row.rpartition(b",")[2] for row in reply.read().splitlines()[1:]] == [b"true"] * 10_080


def test_an_unchanged_poll_gets_no_304(pauses):
    tag = polls(pauses.cluster, pauses.minute + 5 * MINUTE, node=0).headers["ETag"]
    pauses.minute += 5 * MINUTE
    with pauses.answer(pauses.counts(), If_None_Match=tag) as reply:
        assert json.load(reply)["stale"]


def test_a_streams_message_says_so(pauses):
    with pauses.answer("/v1/counts/stream?advertiser=a1") as reply:
        data = next(line for line in reply if line.startswith(b"data: "))
    assert json.loads(data[6:])["stale"]


@pytest.mark.parametrize("version", [b"1.1", b"1.0"])
def test_spend_says_so(pauses, version):
    with pauses.answer("/v1/spend", version=version) as reply:
        assert json.load(reply)["stale"]
