"""Runs `kestrel collect` for a test, and makes its tickets."""

import contextlib
import http.client
import os
import re
import subprocess
import sys
import time

import jwt
import psutil

from kestrel.times import now_ms
from tests.cluster import Ports, Reply, wait_until

KEY = "k" * 32
PATIENT = (
    "import kestrel.collect.worker as w; w.SYNC_PATIENCE_S = 60; "
    "from kestrel.cli.main import main; raise SystemExit(main())"
)
"""The command, for a machine on which other tests can hold up a sync for seconds."""


def ticket(name="t1", key=KEY, **claims):
    usual = {"id": name, "advertiser": "acme", "campaign": "spring", "time": now_ms(), "exp": int(time.time()) + 3600}
    claims = {name: value for name, value in (usual | claims).items() if value is not ...}
    return jwt.encode(claims, jwt.Key.from_secret(key))


class Collector:
    """`cluster` is a cluster's folder, where none need be running, or the variables that name one."""

    def __init__(self, folder, cluster, *flags):
        self.folder, self._cluster, self._ports = folder, cluster, Ports(1)
        self.port, self.keys, self.log = self._ports.first, folder / "keys", folder / "collect.log"
        self.url = f"http://127.0.0.1:{self.port}"
        self.keys.write_text(KEY + "\n")
        self.start(*flags)

    def start(self, *flags):
        named = self._cluster if isinstance(self._cluster, dict) else {}
        where = "--port", str(self.port), "--queue-dir", self.folder / "queue", "--key-file", self.keys
        command = sys.executable, "-c", PATIENT, "collect", *where, *(() if named else ("--dir", self._cluster))
        with self.log.open("w") as log:
            self.process = subprocess.Popen([*command, *flags], stdout=log, stderr=log, env=os.environ | named)
        wait_until(lambda: "Collecting" in self.log.read_text() or self.process.poll() is not None, "the collector")
        assert self.process.poll() is None, self.log.read_text()

    @property
    def workers(self):
        return psutil.Process(self.process.pid).children()

    def kill(self):
        """Only the command itself. Its workers must follow."""
        workers = self.workers if self.process.poll() is None else []
        self.process.kill()
        self.process.wait()
        wait_until(lambda: not any(map(_is_alive, workers)), "the workers to end")

    def close(self):
        self.kill()
        self._ports.release()

    def connect(self):
        return contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=60))

    def request(self, target, method="GET", body=None, **headers):
        with self.connect() as connection:
            connection.request(method, target, body, {name.replace("_", "-"): each for name, each in headers.items()})
            response = connection.getresponse()
            return Reply(status=response.status, headers=response.headers, body=response.read())

    def metric(self, name):
        """A metric's name without its prefix, or an outcome."""
        text = self.request("/metrics").body.decode()
        return float(re.search(rf'(?:^kestrel_collect_{name}|"{name}"}}) (\S+)', text, re.MULTILINE)[1])


def _is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


def counted(cluster, advertiser):
    """Its impressions and clicks of the last hour."""
    now = now_ms() // 60_000 * 60_000
    query = {"advertiser": advertiser, "from": now - 3_600_000, "to": now + 120_000, "step": "total"}
    reply = cluster.get("/v1/counts", query)
    tallies = [*reply.json()["windows"][0]["campaigns"].values()] if reply.status == 200 else []
    return sum(each["impressions"] for each in tallies), sum(each["clicks"] for each in tallies)
