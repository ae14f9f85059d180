"""Real gateways with several serving processes, and with TLS."""

import contextlib
import json
import resource
import signal
import ssl
import subprocess
from http.client import HTTPSConnection

import psutil
import pytest

from kestrel import resources
from kestrel.gateway.readers import SHARED_CONNECTIONS, STREAMS_EACH
from tests.cluster import KESTREL, Ports, event, wait_until
from tests.launch.certificates import make_certificates
from tests.serving.reading import MINUTE, Stream, impressions, this_minute
from tests.serving.test_process import Client


def children(pid, kind):
    found = []
    for child in psutil.Process(pid).children():
        with contextlib.suppress(psutil.Error):
            found += [child] * (f"kestrel.gateway.{kind}_process" in child.cmdline())
    return found


def test_a_crowd_gets_more_processes_where_there_are_cores_and_every_reader_sees_an_event(start_cluster):
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(4096, hard)), hard))
    cluster = start_cluster("--partitions", "1")
    with contextlib.ExitStack() as stack:
        streams = [stack.enter_context(Stream(cluster, 0, advertiser=f"a{n}")) for n in range(STREAMS_EACH + 20)]
        pollers = [stack.enter_context(contextlib.closing(Client(cluster, f"a{n}"))) for n in range(SHARED_CONNECTIONS)]
        assert {poller.count() for poller in pollers} == {0}
        assert (len(children(cluster.nodes[0]["pid"], "serving")) > 1) == (resources.cores() > 2)
        events = [json.loads(poller.post("e").partition(b"\r\n\r\n")[2]) for poller in pollers]
        events += [event("e", f"a{n}") for n in range(len(pollers), len(streams))]
        wait_until(lambda: cluster.send(events).status == 200, "the events to be saved")
        assert {poller.count() for poller in pollers} == {1}
        for stream in streams:
            stream.until(lambda _, stream=stream: stream.total == 1)


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    """Yields the first node's process, and a way to ask it."""
    folder, ports = tmp_path_factory.mktemp("tls"), Ports(30)
    tls, secret = make_certificates(folder), folder / "secret"
    secret.write_text("0123456789abcdef" * 4)
    token = subprocess.check_output([*KESTREL, "cluster", "admin-token", secret], text=True).strip()
    shared = ["--secret-file", secret, "--sqlite", folder / "meta", "--expected-nodes", "3", "--partitions", "1"]
    shared += [word for name, path in tls.items() for word in (f"--tls-{name}", path)]
    with contextlib.ExitStack() as stack:
        stack.callback(ports.release)
        nodes = []
        for index in range(3):
            own = ["--name", f"n{index}", "--machine", f"m{index}", "--dir", folder / f"n{index}"]
            command = [*KESTREL, "node", *shared, *own, "--port", str(ports.first + 10 * index)]
            nodes.append(stack.enter_context(subprocess.Popen(command)))
            stack.callback(nodes[-1].kill)

        def ask(method, path, body=None):
            context = ssl.create_default_context(cafile=tls["ca"])
            with contextlib.closing(HTTPSConnection("127.0.0.1", ports.first, timeout=60, context=context)) as client:
                client.request(method, path, body, {"Authorization": f"Bearer {token}"})
                response = client.getresponse()
                return response.status, json.loads(response.read())

        yield nodes[0].pid, ask


@pytest.mark.parametrize("fault", [None, signal.SIGKILL, signal.SIGSTOP])
def test_with_tls_reads_are_answered_whatever_befalls_the_serving_process(secured, fault):
    (pid, ask), now, name = secured, this_minute(), f"a{fault and int(fault)}"

    def saved(identity):
        with contextlib.suppress(OSError):
            return ask("POST", "/v1/events", json.dumps(event(identity, name, time=now)))[0] == 200

    def count():
        status, answer = ask("GET", f"/v1/counts?advertiser={name}&from={now}&to={now + MINUTE}")
        return status == 200 and impressions(answer["windows"][0])

    wait_until(lambda: saved("before"), "the cluster to take events", 120)
    (first,) = wait_until(lambda: children(pid, "serving"), "the serving process")
    if fault:
        first.send_signal(fault)
    wait_until(lambda: saved("after"), "another event")
    assert wait_until(count, "an answer") == 2
    if fault:
        wait_until(lambda: children(pid, "serving") not in ([], [first]), "the serving process to be replaced")
        assert wait_until(count, "an answer") == 2
    (serving,) = children(pid, "serving")
    wait_until(lambda: count() and serving.net_connections("tcp"), "the serving process to fetch from a leader")
