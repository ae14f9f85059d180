"""The settings in `docs/shippers.md`, in the real programs. Only ports and paths are changed."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
from urllib.parse import urlsplit

import pytest

from kestrel.times import now_ms
from tests.cluster import Ports, event, wait_until
from tests.docs.pages import ROOT, examples

PAGE = "docs/shippers.md"
DEFAULT_PORT = 7400
UNPACKED = ROOT / ".tools/debian"
"""By `scripts/setup`. Elsewhere the programs come from the PATH."""
NGINX = """
daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off;
    client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
    %s
}
"""


class Site:
    def __init__(self, cluster, folder, port, cleanup):
        self.cluster, self.folder, self.port, self._cleanup = cluster, folder, port, cleanup
        self._token = cluster.token("ingest")

    def run(self, program, flags, settings):
        gateways = [urlsplit(url).port for url in self.cluster.gateways]
        ports = {DEFAULT_PORT + port - gateways[0]: port for port in gateways} | {7490: self.port}
        settings = re.sub(r"\b74\d\d\b", lambda port: str(ports[int(port[0])]), settings)
        (path := self.folder / f"{program}.conf").write_text(settings.replace("/var/log/ads", str(self.folder)))
        command = [shutil.which(program, path=f"{UNPACKED}/usr/sbin:{os.environ['PATH']}"), *flags, path]
        libraries = [*UNPACKED.glob("**/lib/*-linux-gnu"), UNPACKED / "usr/lib/syslog-ng"]
        environment = {"KESTREL_TOKEN": self._token, "LD_LIBRARY_PATH": ":".join(map(str, libraries))}
        process = subprocess.Popen(command, cwd=self.folder, env=environment)
        self._cleanup.callback(process.wait)
        self._cleanup.callback(process.kill)
        return process

    def nginx(self, settings):
        self.run("nginx", ("-p", self.folder, "-e", "stderr", "-c"), NGINX % settings)

    def syslog_ng(self):
        flags = [f"--module-path={modules}" for modules in UNPACKED.glob("usr/lib/syslog-ng/[0-9]*")]
        flags += "-F", "--no-caps", "-R", self.folder / "persist", "-p", self.folder / "pid", "-c", "control", "-f"
        return self.run("syslog-ng", flags, "@version: 3.35\n" + examples(PAGE, "text")[0])

    def append(self, events):
        with (self.folder / "kestrel.ndjson").open("a") as log:
            log.writelines(json.dumps(each) + "\n" for each in events)

    def connect(self):
        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0

        wait_until(listens, "the port to open")
        return self._cleanup.enter_context(
            contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=60))
        )

    def query(self, advertiser):
        start = (now_ms() // 60_000 - 30) * 60_000
        return {"advertiser": advertiser, "from": start, "to": start + 60 * 60_000}

    def impressions(self, advertiser):
        reply = self.cluster.get("/v1/counts", self.query(advertiser))
        windows = reply.json()["windows"] if reply.status == 200 else []
        return sum(each["impressions"] for window in windows for each in window["campaigns"].values())


@pytest.fixture
def site(start_cluster, tmp_path):
    with contextlib.ExitStack() as cleanup:
        cleanup.callback((ports := Ports(1)).release)
        yield Site(start_cluster("--partitions", "2"), tmp_path, ports.first, cleanup)


def test_every_event_counts_once_through_bad_lines_outages_and_a_killed_shipper(site):
    cluster, advertiser, served = site.cluster, 'Müller & "Söhne"', now_ms()

    def show(ids):
        site.append(event(str(each), advertiser, time=served, user_agent='odd "\\ \xff') for each in ids)

    show([*range(500), "long" * 100, *range(1000)])
    shipper = site.syslog_ng()
    wait_until(lambda: site.impressions(advertiser) == 1000, "the first events")
    cluster.kill(0, 1)
    show(range(1000, 2500))
    wait_until(lambda: b'outcome="refused"} 0.0' not in cluster.get("/metrics").body, "a refusal")
    shipper.send_signal(signal.SIGKILL)
    shipper.wait()
    site.syslog_ng()
    cluster.restart(0, 1)
    cluster.wait_healthy()
    cluster.kill(2)
    show(range(2500, 3000))
    wait_until(lambda: site.impressions(advertiser) >= 3000, "all the events")
    assert site.impressions(advertiser) == 3000


def test_a_run_of_long_lines_does_not_stop_the_shipper(site):
    site.append([*(event(str(number), user_agent="\x01" * 4000) for number in range(1100)), event("1", "last")])
    site.syslog_ng()
    wait_until(lambda: site.impressions("last") == 1, "the event behind them")


@pytest.mark.parametrize("balancer", ["nginx", "haproxy"])
def test_a_balancer_carries_events_and_streams_past_a_dead_gateway(site, balancer):
    cluster = site.cluster
    if balancer == "nginx":
        site.nginx(examples(PAGE, "nginx")[0])
    else:
        site.run("haproxy", ("-db", "-f"), "global\n    maxconn 100\n" + examples(PAGE, "haproxy")[0])
    sender, reader, headers = site.connect(), site.connect(), {"Authorization": f"Bearer {cluster.admin_token}"}

    def send(events):
        sender.request("POST", "/v1/events", json.dumps(events), headers)
        response = sender.getresponse()
        return response.read() and response.status

    assert send([event(f"large{n}") for n in range(20_000)]) == 200
    assert send([event("bad", type="hover")]) == 422
    answers = cluster.get("/v1/refusals").json()["answers"]
    assert [sample["forwarded_for"] for answer in answers for sample in answer["samples"]] == ["127.0.0.1"]
    cluster.kill(0)
    wait_until(lambda: all(p["leader"] not in ("", None, "n0") for p in cluster.status()["partitions"]), "new leaders")
    assert [send([event(f"e{n}")]) for n in range(10)] == [200] * 10
    query = "&".join(f"{name}={value}" for name, value in site.query("a1").items() if name != "to")
    reader.request("GET", f"/v1/counts/stream?{query}", headers=headers)
    stream = reader.getresponse()
    assert stream.status == 200 and send([event("last", campaign="streamed")]) == 200
    assert any(b'"streamed"' in line for line in iter(stream.readline, b""))
    assert site.impressions("a1") == 20_011
