"""The settings in `docs/shippers.md`, in the real programs. Only ports and paths are changed."""

import contextlib
import http.client
import itertools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
from urllib.parse import quote, urlsplit

import pytest

from kestrel.times import format_time, now_ms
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
        ports = {DEFAULT_PORT + port - gateways[0]: port for port in gateways} | {7480: self.port, 7490: self.port}
        settings = re.sub(r"\b74\d\d\b", lambda port: str(ports[int(port[0])]), settings)
        (path := self.folder / f"{program}.conf").write_text(settings.replace("/var/log/nginx", str(self.folder)))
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


def test_every_pixel_counts_once_through_bad_lines_outages_and_a_killed_shipper(site):
    cluster, advertiser = site.cluster, 'Müller & "Söhne"'
    site.nginx(examples(PAGE, "nginx")[0])
    browser, shipper = site.connect(), site.syslog_ng()

    served = now_ms()

    def show(ids):
        for each in ids:
            headers = {"User-Agent": b'odd "\\ \xff', "Cookie": "uid=u1"}
            browser.request(
                "GET", f"/impression/{quote(advertiser)}/spring/{served}/{each}.gif?publisher=p1", headers=headers
            )
            assert browser.getresponse().read().startswith(b"GIF")

    show([*range(500), "long" * 100, *range(1000)])
    wait_until(lambda: site.impressions(advertiser) == 1000, "the first pixels")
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
    wait_until(lambda: site.impressions(advertiser) >= 3000, "all the pixels")
    assert site.impressions(advertiser) == 3000


def test_a_pixel_that_is_fetched_again_seven_minutes_later_counts_once(site):
    """nginx has no clock to set, so the first fetch's line is dated back, and its ad was served then."""
    site.nginx(examples(PAGE, "nginx")[0])
    browser, served, log = site.connect(), now_ms() - 7 * 60_000, site.folder / "kestrel.ndjson"
    for _ in range(2):
        browser.request("GET", f"/impression/acme/spring/{served}/8f3a41.gif")
        assert browser.getresponse().read().startswith(b"GIF")
    first, second = wait_until(lambda: len(lines := log.read_text().splitlines()) == 2 and lines)
    first, clocks = re.subn(r"\d{4}-\d\d-\d\dT[^\"]+", format_time(served), first)
    assert clocks == 1 and site.cluster.send(map(json.loads, (first, second))).json()["saved"] == 2
    assert site.impressions("acme") == 1


def test_a_pixel_is_logged_with_its_plain_names(site):
    site.nginx(examples(PAGE, "nginx")[0])
    browser, log = site.connect(), site.folder / "kestrel.ndjson"
    names = [("acme", "spring", "e1"), ("A/S", "Spring//Summer 50%", "a/b+c=="), ("Müller", "a?b", "e2")]
    publishers = {quote(each, safe=""): each for each in ("", "p1", "Daily News", "https://ü.example/a?b&c", '"\n')}
    publishers |= {each: each for each in ("100%", "a%00")}
    expected = []
    for fields in names:
        advertiser, campaign, name = (quote(each, safe="") for each in fields)
        for written, publisher in publishers.items():
            browser.request("GET", f"/click/{advertiser}/{campaign}/1799064000000/{name}.gif?publisher={written}")
            assert browser.getresponse().read().startswith(b"GIF"), (fields, written)
            expected.append((*fields, publisher, "127.0.0.1"))
    lines = wait_until(lambda: len(lines := log.read_text().splitlines()) == len(expected) and lines)
    keys = "advertiser", "campaign", "id", "publisher", "ip"
    assert [tuple(map(json.loads(line).get, keys)) for line in lines] == expected


def test_a_name_with_dots_between_slashes_counts_as_it_is(site):
    site.nginx(examples(PAGE, "nginx")[0])
    browser, served, advertiser = site.connect(), now_ms(), 'A/S "Ü"'
    campaigns = ["a/./b", "a/b/../c", "a/./././b+c %41,d", "7/../ü\\", "a/.../b", "../a", "a/..", "a/.b/c"]
    publishers = {"": None, "Daily%20News": "Daily News", "100%": "100%", "a%2F.%2F..%2F..%2Fb": "a/./../../b"}
    campaigns += ["a/../../../../b", "../../..", "plain"]
    expected = [(each, f"{each}{written}", name) for each in campaigns for written, name in publishers.items()]
    expected += [("007", f"x/./{written}", name) for written, name in publishers.items()]
    for (campaign, key, _), written in zip(expected, itertools.cycle(publishers)):
        path = "/".join(quote(each, safe="") for each in (advertiser, campaign, str(served), key))
        target, body = f"/impression/{path}.gif?publisher={written}", b""
        for _ in range(2):
            if target:
                browser.request("GET", target, headers={"User-Agent": b'odd "\\ \xff', "Cookie": "uid=u1"})
                target, body = (response := browser.getresponse()).getheader("Location"), response.read()
        assert body.startswith(b"GIF"), campaign
    for target, status in ("/../x", 400), ("/click/a/%00/1/e.gif", 400), ("/again?x", 404), ("/click/a%2Fb", 404):
        browser.request("GET", target)
        response = browser.getresponse()
        assert response.read() and response.status == status, target
    site.syslog_ng()
    wait_until(lambda: site.impressions(advertiser) == len(expected), "all the pixels")
    events = [
        json.loads(line)["event"] for line in site.cluster.get("/v1/log", site.query(advertiser)).body.splitlines()
    ]
    assert {(each["campaign"], each["id"], each.get("publisher")) for each in events} == set(expected)
    assert {(each["time"], each["ip"], each["user_agent"][:6]) for each in events} == {(served, "127.0.0.1", 'odd "\\')}
    assert {each["user"] for each in events} == {"u1"}


def test_a_run_of_pixels_with_long_headers_does_not_stop_the_shipper(site):
    site.nginx(examples(PAGE, "nginx")[0])
    browser, served = site.connect(), now_ms()
    for number in range(1100):
        browser.request("GET", f"/impression/acme/spring/{served}/{number}.gif", headers={"User-Agent": "\x01" * 4000})
        assert browser.getresponse().read().startswith(b"GIF")
    browser.request("GET", f"/impression/last/spring/{served}/1.gif")
    assert browser.getresponse().read().startswith(b"GIF")
    site.syslog_ng()
    wait_until(lambda: site.impressions("last") == 1, "the pixel behind them")


@pytest.mark.parametrize("balancer", ["nginx", "haproxy"])
def test_a_balancer_carries_events_and_streams_past_a_dead_gateway(site, balancer):
    cluster = site.cluster
    if balancer == "nginx":
        site.nginx(examples(PAGE, "nginx")[1])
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
