import os
import re
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import psutil
import pytest

from kestrel.client import Client
from kestrel.client.asynchronous import TIMEOUT_S
from tests.cluster import KESTREL, Ports


@pytest.fixture
def demo(tmp_path):
    ports = Ports(40)
    command = [*KESTREL, "demo", "--port", str(ports.first)]
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, env=environment, start_new_session=True, **pipes) as process:
        yield process
        process.terminate()
    ports.release()


def read_until(demo, text):
    told = ""
    while text not in told:
        line = demo.stdout.readline()
        assert line, told
        told += line
    return told


def press_ctrl_c(demo, folder):
    family = psutil.Process(demo.pid).children(recursive=True)
    os.killpg(demo.pid, signal.SIGINT)
    assert demo.stdout.read().endswith("its data is deleted.\n") and demo.wait(60) == 0
    _, alive = psutil.wait_procs(family, timeout=10)
    assert not [each for each in alive if each.status() != psutil.STATUS_ZOMBIE]
    assert not list(folder.iterdir())


def test_the_demo_tells_its_story_and_leaves_nothing_behind(demo, tmp_path):
    told = " ".join(read_until(demo, "until Ctrl-C").split())
    exact, live = re.search(r"made it exact: ([\d,]+) impressions. Live, it had shown ([\d,]+)", told).groups()
    assert exact == live
    assert "free-prizes.example has a click rate of 100%, from 8 addresses" in told
    assert re.search(r"own auction price, the clicks, and [1-9][\d,]* conversions", told)
    assert re.search(r"clearance ran out of its budget of 200.00 at \S+ The invoice takes off the [\d.]+ that", told)
    assert re.search(r"blocks it\. [\d.]+ s later its clicks are filtered", told)
    assert re.search(r"adjusts it by -[\d,]+ clicks, -[\d.]+ USD", told)
    gateway, token, advertiser = re.search(r"Dashboard: (\S+)/#token=(\S+)&advertiser=(\S+)", told).groups()
    for page in "/", "/admin":
        with urllib.request.urlopen(gateway + page) as response:
            assert response.status == 200
    with urllib.request.urlopen(re.search(r"A real ad: (\S+)", told)[1]) as response:
        assert b"/t/impression/" in response.read()
    with Client(gateway, token) as client:
        assert len(client.call("GET", "/v1/invoices", query={"advertiser": advertiser})["invoices"]) == 2
    press_ctrl_c(demo, tmp_path)


def test_ctrl_c_while_the_demo_starts(demo, tmp_path):
    read_until(demo, "Starting")
    press_ctrl_c(demo, tmp_path)


def test_the_demo_outlasts_an_outage_longer_than_the_clients_time_out(demo, tmp_path):
    read_until(demo, "is invoiced for the week")
    (up,) = (each for each in psutil.Process(demo.pid).children() if "up" in each.cmdline())
    nodes = up.children()
    for node in nodes:
        node.suspend()
    time.sleep(TIMEOUT_S + 5)
    for node in nodes:
        node.resume()
    read_until(demo, "adjusts it by")
    press_ctrl_c(demo, tmp_path)


def test_a_demo_whose_nodes_cant_start_says_why_and_keeps_their_logs(tmp_path, monkeypatch, request):
    monkeypatch.setenv("KESTREL_PACING", "sometimes")
    demo = request.getfixturevalue("demo")
    told = demo.stdout.read()
    assert demo.wait(60) != 0 and "KESTREL_PACING is 'sometimes'" in told
    log = Path(re.search(r"from (\S+\.log)", told)[1])
    assert "KESTREL_PACING" in log.read_text() and list(tmp_path.iterdir()) == [log.parent]
