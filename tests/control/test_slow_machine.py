"""A real cluster with the benchmark's faults. Limits on time are far below the time-outs that they replace."""

import http.client
import json
import time
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from kestrel.bench import faults
from kestrel.bench.impairments import Impairment
from kestrel.client import Client
from tests.cluster import event, wait_until


@pytest.fixture
def cluster(start_cluster, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        for name, value in faults.environment(tmp_path).items():
            patch.setenv(name, value)
        started = start_cluster("--partitions", "3")
    started.wait_healthy()
    return started


def post(connection, cluster, name):
    headers = {"Authorization": f"Bearer {cluster.admin_token}", "Content-Type": "application/json"}
    connection.request("POST", "/v1/events", json.dumps(event(name)), headers)
    response = connection.getresponse()
    response.read()
    return response


def test_leaders_and_clients_leave_a_machine_with_a_slow_network_and_come_back(cluster, tmp_path):
    slow = cluster.index(cluster.leader(0))
    name, other = cluster.nodes[slow]["name"], (slow + 1) % 3
    address = urlsplit(cluster.gateways[slow]).netloc
    with closing(http.client.HTTPConnection(address)) as sender, closing(http.client.HTTPConnection(address)) as reader:
        assert not post(sender, cluster, "before").will_close
        reader.request(
            "GET",
            "/v1/counts/stream?advertiser=a1&advice=true",
            None,
            {"Authorization": f"Bearer {cluster.admin_token}"},
        )
        stream = reader.getresponse()
        with faults.suffering("delay", tmp_path, [cluster.nodes[slow]], 60):
            wait_until(lambda: post(sender, cluster, "during").will_close, "the connection to be closed", 10)
            wait_until(lambda: stream.readline() == b": avoid\n", "advice on the stream", 10)
            ready = cluster.get("/readyz", node=slow)
            assert ready.status == 503 and ready.headers["Kestrel-Avoid"] and b"slow network" in ready.body
            assert cluster.get("/readyz", node=other).status == 200

            def moved():
                status = cluster.status(other)
                assert {each["name"]: each["slow"] for each in status["nodes"] if each["slow"]} == {name: "network"}
                assert any(f"machine {name} has a slow network" in each["what"] for each in status["problems"])
                return all(each["leader"] not in (None, name) for each in status["partitions"])

            wait_until(moved, "the leaders to move", 10)
            assert cluster.send([event("still served")], node=slow).status == 200
    wait_until(lambda: cluster.get("/readyz", node=slow).status == 200, "the machine to be let back")
    assert "Kestrel-Avoid" not in cluster.get("/readyz", node=slow).headers


def test_leaders_leave_a_machine_with_a_slow_disk_and_clients_stay(cluster, tmp_path):
    slow = cluster.index(cluster.leader(0))
    name = cluster.nodes[slow]["name"]

    def moved():
        status = cluster.status((slow + 1) % 3)
        is_found = any(each["name"] == name and each["slow"] == "disk" for each in status["nodes"])
        return is_found and all(each["leader"] not in (None, name) for each in status["partitions"])

    crawling = Impairment({name: cluster.nodes[slow]["pid"]}, disk_operations_per_s=15, disk_mib_per_s=20)
    with faults._impaired(tmp_path, crawling):
        wait_until(moved, "the leaders to move", 40)
        ready = cluster.get("/readyz", node=slow)
        assert ready.status == 200 and "Kestrel-Avoid" not in ready.headers
        assert cluster.send([event("still served")], node=slow).status == 200


def test_the_client_leaves_a_frozen_gateway_without_waiting_for_a_time_out(cluster):
    with Client(cluster.gateways, cluster.admin_token) as client:
        streams = [client.reader("a1").stream() for _ in range(3)]
        for stream in streams:
            next(stream)
        cluster.pause(0)
        began = time.monotonic()
        for number in range(3):
            assert client.send([event(f"e{number}")]).saved == 1
        for stream in streams:
            seen = {}
            while sum(seen.values()) < 3:
                seen |= {
                    w["start"]: w["campaigns"]["c1"]["impressions"] for w in next(stream)["windows"] if w["campaigns"]
                }
        assert time.monotonic() - began < 8
    cluster.resume(0)


def test_a_gateway_that_is_cut_off_says_so_and_gives_events_back(cluster, tmp_path):
    with (
        faults.suffering("zone", tmp_path, [cluster.nodes[0]], 60),
        Client(cluster.gateways, cluster.admin_token) as client,
    ):
        wait_until(lambda: cluster.get("/healthz", node=0).headers["Kestrel-Avoid"], "the gateway to notice", 10)
        began = time.monotonic()
        assert cluster.send([event("e0")], node=0).status in (429, 503)
        assert time.monotonic() - began < 2
        assert "Kestrel-Avoid" not in cluster.get("/healthz", node=1).headers
        assert all(client.send([event(f"e{number}")]).saved == 1 for number in range(3))
    wait_until(lambda: "Kestrel-Avoid" not in cluster.get("/healthz", node=0).headers, "the advice to end", 20)
