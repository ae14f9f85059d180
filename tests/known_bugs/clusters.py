"""What several of these tests do to a cluster."""

import contextlib
import itertools
import ssl

import psutil

from tests.backup import story
from tests.cluster import event, wait_until
from tests.gateway.harness import Client
from tests.launch.certificates import make_certificates
from tests.serving.reading import MINUTE, impressions

QUICK = ("--partitions", "1", "--lateness", "1s", "--ahead", "1s")

_ids = itertools.count()


def clicks(count, time, campaign="c1", advertiser="a1", **fields):
    return [event(f"k{next(_ids)}", advertiser, campaign, type="click", time=time, **fields) for _ in range(count)]


def polls(cluster, start, advertiser="a1", node=None, **query):
    """The reply for one minute."""
    return cluster.get(
        "/v1/counts", {"advertiser": advertiser, "from": start, "to": start + MINUTE, **query}, node=node
    )


def counted(cluster, start, advertiser="a1"):
    """The impressions of one minute."""
    query = {"advertiser": advertiser, "from": start, "to": start + MINUTE}
    return impressions(story.read(cluster, "/v1/counts", query).json()["windows"][0])


def order(cluster, state="active", **body):
    """Orders an epoch, and returns its number once it is in that state."""
    reply = cluster.post("/v1/epochs", body)
    assert reply.status == 202, reply.body
    story.reach(cluster, number := reply.json()["epoch"], state)
    return number


def children(cluster, node, kind):
    """A node's child processes of one kind, such as `serving`."""
    found = []
    for child in psutil.Process(cluster.pid(node)).children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            found += [child] * (f"{kind}_process" in " ".join(child.cmdline()))
    return found


@contextlib.contextmanager
def paused(processes):
    assert processes
    try:
        for process in processes:
            process.suspend()
        yield
    finally:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()


def with_startup_code(folder, source):
    """The environment in which a node and its children first run this Python source."""
    (folder / "sitecustomize.py").write_text(source)
    return {"PYTHONPATH": str(folder)}


def secure(cluster, folder, env=None):
    """Restarts the nodes under TLS, after which the cluster's own requests fail. Returns a context for clients."""
    files = make_certificates(folder)
    context = ssl.create_default_context(cafile=files["ca"])
    for node in cluster.nodes:
        node["command"] += [f"--tls-{name}={path}" for name, path in files.items()]
    cluster.restart(*range(len(cluster.nodes)), env=env)

    def is_healthy(port):
        with contextlib.closing(Client(port, context)) as client:
            return client.call("GET", "/healthz").status == 200

    wait_until(lambda: all(is_healthy(cluster.port + 10 * node) for node in range(len(cluster.nodes))), "TLS", 90)
    return context


def give_up_all_files(cluster, minute, end=None):
    """Loses every copy of the archives and blocks, and accepts that. Returns once the minute, and any
    others before `end`, can be read again."""
    cluster.stop()
    paths = [path for path in cluster.dir.glob("n*/files/0/*") if path.suffix not in (".run", ".books")]
    assert paths
    for path in paths:
        path.unlink()
    cluster.start()

    def is_given_up():
        if polls(cluster, minute, to=end or minute + MINUTE, step="total").status == 200:
            return True
        for name in {f"0/{path.name}" for path in paths}:
            cluster.cli("cluster", "accept-loss", name)
        return False

    wait_until(is_given_up, "the loss to be accepted", 200)
