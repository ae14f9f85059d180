"""Real clusters for tests: `kestrel up` in a temporary folder, and ways to fail its nodes.

    def test_a_restart_loses_nothing(start_cluster):
        cluster = start_cluster("--lateness", "2s")
        assert cluster.send([event("e1")]).status == 200
        cluster.kill(0)
        cluster.restart(0)
        cluster.wait_healthy()

Nodes are given by index or by name. The fixtures in `conftest.py` stop everything, and show the logs of a failed test.
"""

import contextlib
import fcntl
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlencode, urlsplit

import psutil

from kestrel.http.tokens import Kind, Tokens
from kestrel.node.supervisor import LIFELINE
from kestrel.storage.wal import memory

T = TypeVar("T")
KESTREL = [sys.executable, "-m", "kestrel"]
_BLOCK = 100
_BLOCKS = range(200, 320)
"""Ports 20000 to 31999: below those that the kernel hands to outgoing connections."""


class Ports:
    """Consecutive free ports, held against other test processes until `release`."""

    def __init__(self, count: int) -> None:
        self._held = contextlib.ExitStack()
        folder = Path(tempfile.gettempdir(), f"kestrel-test-ports-{os.getuid()}")
        folder.mkdir(exist_ok=True)
        blocks = -(-count // _BLOCK)
        for first in random.SystemRandom().sample(_BLOCKS[:-blocks], len(_BLOCKS) - blocks):
            try:
                for block in range(first, first + blocks):
                    lock = self._held.enter_context((folder / str(block)).open("a"))
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                for port in range(first * _BLOCK, first * _BLOCK + count):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                self.release()
            else:
                self.first = first * _BLOCK
                return
        raise RuntimeError(f"found no {count} free ports in a row")

    def release(self) -> None:
        self._held.close()


@dataclass
class Reply:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)


def wait_until(check: Callable[[], T], what: str = "the condition", timeout: float = 60) -> T:
    """Returns the first true result. A refused connection or a failed assertion counts as not yet."""
    deadline = time.monotonic() + timeout
    while True:
        failure = None
        try:
            if result := check():
                return result
        except (OSError, http.client.HTTPException, AssertionError) as error:
            failure = error
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout:g} s for {what}") from failure
        time.sleep(0.05)


def event(event_id: str, advertiser: str = "a1", campaign: str = "c1", **fields: Any) -> dict[str, Any]:
    now = time.time_ns() // 1_000_000
    return {"id": event_id, "type": "impression", "advertiser": advertiser, "campaign": campaign, "time": now, **fields}


def wait_for_all_clear(cluster: "Cluster") -> None:
    wait_until(lambda: cluster.status()["state"] == "healthy", "every alarm to end")


class Cluster:
    """`flags` go to `kestrel up`. Dead nodes stay dead, unless `supervised`. `room` nodes can be added."""

    def __init__(self, folder: Path, *flags: str, nodes: int = 3, supervised: bool = False, room: int = 6) -> None:
        self.dir = folder
        self.nodes: list[dict[str, Any]] = []
        self.gateways: list[str] = []
        self.admin_token = ""
        self.up: subprocess.Popen[bytes] | None = None
        self._flags = [*flags, "--nodes", str(nodes), *([] if supervised else ["--no-restart"])]
        self._ports = Ports(10 * (nodes + room))
        self.port = self._ports.first
        self._grown = False
        self._own: list[subprocess.Popen[bytes]] = []
        self._processes: dict[int, psutil.Process] = {}
        """By pid. They can tell when a dead node's pid has gone to another process, which may take only minutes."""

    def __enter__(self) -> "Cluster":
        try:
            return self.start()
        except BaseException:
            self.close()
            raise

    def __exit__(self, *_: object) -> None:
        self.close()

    # The whole cluster

    def start(self, *once: str, timeout: float = 120) -> "Cluster":
        """Starts it, or reopens it after `stop`. `once` are flags for this start only."""
        listing = self.dir / "cluster.json"
        listing.unlink(missing_ok=True)
        (self.dir / "logs").mkdir(parents=True, exist_ok=True)
        command = [*KESTREL, "up", "--dir", str(self.dir), "--port", str(self.port), *self._flags, *once]
        with (self.dir / "logs" / "up.log").open("ab") as log:
            self.up = up = subprocess.Popen(command, stdout=log, stderr=log)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: listing.exists() or up.poll() is not None, timeout=timeout)
        if not listing.exists():
            raise RuntimeError(f"the cluster did not start\n{self.logs()}")
        self.reload()
        return self

    def reload(self) -> None:
        """Reads cluster.json again, which changes when the supervisor restarts a node."""
        listing = json.loads((self.dir / "cluster.json").read_text())
        self.nodes, self.gateways, self.admin_token = listing["nodes"], listing["gateways"], listing["admin_token"]
        for node in self.nodes:
            with contextlib.suppress(psutil.NoSuchProcess):
                self._processes[node["pid"]] = psutil.Process(node["pid"])

    def stop(self) -> None:
        for process in self._own:
            if process.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                process.communicate()
        self._own.clear()
        if self.up is not None:
            self.up.terminate()
            self.up.wait(60)

    def close(self) -> None:
        self.stop()
        self._ports.release()

    @contextlib.contextmanager
    def standing_still(self) -> Iterator[None]:
        """For harming several copies at one moment. A node could otherwise repair the first from the last."""
        awake = []
        for index in range(len(self.nodes)):
            with contextlib.suppress(psutil.NoSuchProcess):
                if (process := self._process(index)).status() not in (psutil.STATUS_ZOMBIE, psutil.STATUS_STOPPED):
                    awake.append(process)
        with contextlib.ExitStack() as afterwards:
            for process in awake:
                process.suspend()
                afterwards.callback(process.resume)
            yield

    def logs(self, lines: int = 60) -> str:
        return "\n".join(
            f"--- {path.name}\n" + "\n".join(path.read_text(errors="replace").splitlines()[-lines:])
            for path in sorted((self.dir / "logs").glob("*.log"))
        )

    # One node

    def index(self, node: int | str) -> int:
        return node if isinstance(node, int) else [each["name"] for each in self.nodes].index(node)

    def node_dir(self, node: int | str) -> Path:
        return Path(self.nodes[self.index(node)]["dir"])

    def pid(self, node: int | str) -> int:
        return int(self.nodes[self.index(node)]["pid"])

    def running(self, node: int | str) -> bool:
        """Until its last thread has ended. One that is syncing outlives the first, and keeps the locks and ports."""
        try:
            process = self._process(node)
            return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        except psutil.NoSuchProcess:
            return False

    def kill(self, *nodes: int | str) -> None:
        """As a crash: SIGKILL to each node and its workers."""
        for node in nodes:
            os.killpg(self.pid(node), signal.SIGKILL)
        wait_until(lambda: not any(map(self.running, nodes)), "killed nodes to end")

    def cut_power(self, *nodes: int | str) -> None:
        """As a crash that also clears each machine's memory of how far its log had come."""
        self.kill(*filter(self.running, nodes))
        for node in nodes:
            memory.path_for(self.node_dir(node) / "log").unlink(missing_ok=True)

    def terminate(self, node: int | str) -> None:
        """As an operator: SIGTERM, so that the node hands its partitions over."""
        os.kill(self.pid(node), signal.SIGTERM)
        wait_until(lambda: not self.running(node), f"node {node} to stop")

    def pause(self, *nodes: int | str) -> None:
        """Returns once the signal has taken effect, which needs the node to get a core."""
        for node in nodes:
            os.killpg(self.pid(node), signal.SIGSTOP)
        wait_until(lambda: all(map(self._has_stopped, nodes)), "paused nodes to stop")

    def resume(self, *nodes: int | str) -> None:
        for node in nodes:
            os.killpg(self.pid(node), signal.SIGCONT)

    def wipe(self, node: int | str) -> None:
        """Empties a dead node's folder."""
        shutil.rmtree(self.node_dir(node))
        self.node_dir(node).mkdir()

    def restart(self, *nodes: int | str, env: dict[str, str] | None = None) -> None:
        """Starts nodes again, killing those that still run. It doesn't wait: see `wait_healthy`."""
        self.kill(*filter(self.running, nodes))
        for node in nodes:
            entry = self.nodes[self.index(node)]
            with (self.dir / "logs" / f"{entry['name']}.log").open("ab") as log:
                process = subprocess.Popen(
                    entry["command"],
                    stdin=subprocess.PIPE,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                    env={**os.environ, LIFELINE: "1", **(env or {})},
                )
            self._own.append(process)
            entry["pid"], self._processes[process.pid] = process.pid, psutil.Process(process.pid)

    def add_node(self, *flags: str) -> int:
        """Starts one more node, on a machine of its own. `flags` go to `kestrel node`."""
        index = len(self.nodes)
        name, port, folder = f"n{index}", self.port + 10 * index, str(self.dir / f"n{index}")
        own = ["--name", name, "--machine", name, "--dir", folder, "--port", str(port), *flags]
        self.nodes.append({"name": name, "pid": 0, "dir": folder, "command": self.nodes[0]["command"] + own})
        self.gateways.append(f"http://127.0.0.1:{port}")
        self._grown = True
        self.restart(index)
        return index

    # As a client

    @property
    def with_gateway(self) -> list[int]:
        commands = enumerate(node["command"] for node in self.nodes)
        return [i for i, words in commands if "--roles" not in words or "gateway" in words[words.index("--roles") + 1]]

    def token(self, kind: str, advertiser: str | None = None) -> str:
        return Tokens((self.dir / "secret").read_text()).mint(Kind(kind), advertiser)

    def request(
        self,
        method: str,
        path: str,
        body: Any = None,
        *,
        node: int | str | None = None,
        token: str | None = None,
        headers: dict[str, str] | None = None,
        timeout: float = 30,
    ) -> Reply:
        """Through `node`, or the first that is awake. A `body` that isn't bytes goes as JSON. `token=""` sends none."""
        token = self.admin_token if token is None else token
        sent = {"Authorization": f"Bearer {token}"} if token else {}
        if body is not None and not isinstance(body, bytes):
            body, sent["Content-Type"] = json.dumps(body).encode(), "application/json"
        address = urlsplit(self.gateways[self._awake() if node is None else self.index(node)]).netloc
        with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout)) as connection:
            connection.request(method, path, body, sent | (headers or {}))
            response = connection.getresponse()
            return Reply(response.status, response.headers, response.read())

    def get(self, path: str, query: dict[str, Any] | None = None, **options: Any) -> Reply:
        return self.request("GET", f"{path}?{urlencode(query, doseq=True)}" if query else path, **options)

    def post(self, path: str, body: Any = None, **options: Any) -> Reply:
        return self.request("POST", path, body, **options)

    def send(self, events: Iterable[dict[str, Any]], **options: Any) -> Reply:
        body = "".join(json.dumps(each) + "\n" for each in events).encode()
        return self.post("/v1/events", body, headers={"Content-Type": "application/x-ndjson"}, **options)

    def cli(self, *arguments: str, timeout: float = 120, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs `kestrel ARGUMENTS --dir DIR`, or gives it the addresses if nodes were added that DIR doesn't list."""
        command = [*KESTREL, *arguments]
        if self._grown:
            urls = ",".join(self.gateways[index] for index in self.with_gateway)
            options["env"] = {**options.get("env", os.environ), "KESTREL_URL": urls, "KESTREL_TOKEN": self.admin_token}
        else:
            command += ["--dir", str(self.dir)]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)

    def status(self, node: int | str | None = None) -> dict[str, Any]:
        reply = self.get("/v1/status", node=node)
        assert reply.status == 200, reply.body
        return dict(reply.json())

    def leader(self, partition: int) -> str:
        return str(wait_until(lambda: self.status()["partitions"][partition]["leader"], "a leader"))

    def wait_healthy(self, timeout: float = 90) -> None:
        """Until every running node has rejoined, and every partition has three replicas in step."""

        def healthy() -> bool:
            for index in filter(self.running, range(len(self.nodes))):
                assert self.get("/healthz", node=index).status == 200, f"n{index} is not ready"
            status = self.status()
            assert status["partitions"], status["problems"]
            for partition in status["partitions"]:
                states = {replica["state"] for replica in partition["replicas"]}
                assert partition["leader"] and states <= {"leader", "standby", "follower"}, status["problems"]
            return True

        wait_until(healthy, "the cluster to be healthy", timeout)

    def _awake(self) -> int:
        for index in self.with_gateway:
            with contextlib.suppress(psutil.NoSuchProcess):
                if self._process(index).status() not in (psutil.STATUS_ZOMBIE, psutil.STATUS_STOPPED):
                    return index
        raise ConnectionError("no node is awake")

    def _process(self, node: int | str) -> psutil.Process:
        process = self._processes.get(self.pid(node))
        if process is None or not process.is_running():
            raise psutil.NoSuchProcess(self.pid(node))
        return process

    def _has_stopped(self, node: int | str) -> bool:
        with contextlib.suppress(psutil.NoSuchProcess):  # A thread may end meanwhile.
            states = {psutil.Process(thread.id).status() for thread in self._process(node).threads()}
            return states.isdisjoint((psutil.STATUS_RUNNING, psutil.STATUS_SLEEPING))
        return not self.running(node)


class Etcd:
    """A real etcd of several members."""

    def __init__(self, folder: Path, members: int = 3, flags: Iterable[str] = (), scheme: str = "http") -> None:
        self._folder = folder
        self._flags = list(flags)
        self._ports = Ports(2 * members)
        self.urls = [f"{scheme}://127.0.0.1:{self._ports.first + 2 * index}" for index in range(members)]
        self._peers = [f"http://127.0.0.1:{self._ports.first + 2 * index + 1}" for index in range(members)]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "Etcd":
        self._folder.mkdir(parents=True, exist_ok=True)
        try:
            self.start(*range(len(self.urls)))
            if self.urls[0].startswith("http:"):
                self.leader()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.processes)
        self._ports.release()
        shutil.rmtree(self._folder)

    @property
    def location(self) -> str:
        """For `--etcd`."""
        return ",".join(self.urls)

    def start(self, *members: int) -> None:
        everyone = ",".join(f"e{index}={peer}" for index, peer in enumerate(self._peers))
        for index in members:
            url, peer = self.urls[index], self._peers[index]
            command = ["etcd", "--name", f"e{index}", "--data-dir", str(self._folder / f"e{index}"), *self._flags]
            command += ["--listen-client-urls", url, "--advertise-client-urls", url, "--initial-cluster", everyone]
            command += ["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]
            with (self._folder / f"e{index}.log").open("ab") as log:
                self.processes[index] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, *members: int) -> None:
        for index in members:
            process = self.processes.pop(index)
            process.kill()
            process.wait()

    def pause(self, *members: int) -> None:
        for index in members:
            self.processes[index].send_signal(signal.SIGSTOP)

    def resume(self, *members: int) -> None:
        for index in members:
            self.processes[index].send_signal(signal.SIGCONT)

    def call(self, member: int, path: str, body: dict[str, Any]) -> Any:
        with contextlib.closing(
            http.client.HTTPConnection(urlsplit(self.urls[member]).netloc, timeout=2)
        ) as connection:
            connection.request("POST", f"/v3/{path}", json.dumps(body))
            response = connection.getresponse()
            assert response.status == 200, response.read()
            return json.load(response)

    def leader(self) -> int:
        """Waits until every running member serves reads."""

        def leaders() -> list[int]:
            for index in self.processes:
                self.call(index, "kv/range", {"key": "AA=="})
            states = {index: self.call(index, "maintenance/status", {}) for index in self.processes}
            return [index for index, state in states.items() if state.get("leader") == state["header"]["member_id"]]

        return wait_until(leaders, "etcd to elect a leader")[0]
