"""A cluster on this machine, driven only by the documented commands."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import sys
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

KESTREL = [sys.executable, "-m", "kestrel"]
PORTS = 200
MOST_NODES = 18
"""Each takes ten ports; etcd has the rest."""
GONE_AFTER_S = 20
WORKERS = ("read", "stream", "step", "compact", "audit", "replay")
COUNTING = ["--lateness", "3s", "--ahead", "2s", "--dedup-window", "2m"]


@dataclass
class Process:
    """The leader of a process group."""

    name: str
    command: list[str]
    log: Path
    pid: int = 0
    _child: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with self.log.open("ab") as log:
            self._child = subprocess.Popen(
                self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        self.pid = self._child.pid

    @property
    def running(self) -> bool:
        if self._child is not None:
            return self._child.poll() is None
        try:
            return Path(f"/proc/{self.pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
        except OSError:
            return False

    def send(self, number: int) -> None:
        if self.pid:
            with contextlib.suppress(ProcessLookupError):
                (os.kill if number == signal.SIGTERM else os.killpg)(self.pid, number)

    async def end(self, number: int = signal.SIGKILL) -> None:
        self.send(number)
        while self.running:
            await asyncio.sleep(0.01)
        self.send(signal.SIGKILL)
        self.pid = 0


class Node(Process):
    def flag(self, name: str) -> str:
        return self.command[self.command.index(name) + 1] if name in self.command else ""

    @property
    def folder(self) -> Path:
        return Path(self.flag("--dir"))

    @property
    def url(self) -> str:
        return f"http://127.0.0.1:{self.flag('--port')}"

    def workers(self) -> dict[str, int]:
        """The pid of each child process, by the kind of worker that its command line names."""
        found = {}
        for listing in Path(f"/proc/{self.pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for pid in listing.read_text().split():
                    words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                    found |= {kind: int(pid) for kind in WORKERS if kind in words}
        return found

    def signal_workers(self, kinds: Iterable[str], number: int) -> None:
        workers = self.workers()
        for kind in workers.keys() & kinds:
            with contextlib.suppress(ProcessLookupError):
                os.kill(workers[kind], number)


class Local:
    def __init__(self, folder: Path, port: int) -> None:
        self.folder, self._port = folder, port
        self.nodes: list[Node] = []
        self.etcd: list[Process] = []
        self.urls: list[str] = []
        self.token = ""
        self.made = 0
        self._up: Process | None = None

    async def start(self, nodes: int, zones: int, etcd: bool, partitions: int | None) -> None:
        logs = self.folder / "logs"
        logs.mkdir(parents=True)
        command = [*KESTREL, "up", "--dir", str(self.folder), "--port", str(self._port), "--nodes", str(nodes)]
        command += ["--no-restart", "--gone-after", f"{GONE_AFTER_S}s", *COUNTING]
        command += ["--zones", str(zones)] if zones else []
        command += ["--partitions", str(partitions)] if partitions else []
        if etcd:
            command += ["--etcd", ",".join(self._start_etcd())]
        self._up = Process("up", command, logs / "up.log")
        self._up.start()
        listing = self.folder / "cluster.json"
        async with asyncio.timeout(180):
            while not listing.exists():
                if not self._up.running:
                    raise ConnectionError(f"kestrel up failed:\n{self._up.log.read_text()}")
                await asyncio.sleep(0.1)
        found = json.loads(listing.read_text())
        self.nodes = [Node(n["name"], n["command"], logs / f"{n['name']}.log", n["pid"]) for n in found["nodes"]]
        self.urls, self.token, self.made = found["gateways"], found["admin_token"], nodes

    def _start_etcd(self) -> list[str]:
        urls = [f"http://127.0.0.1:{self._port + PORTS - 6 + n}" for n in range(6)]
        everyone = ",".join(f"e{n}={urls[3 + n]}" for n in range(3))
        for n in range(3):
            command = ["etcd", "--name", f"e{n}", "--data-dir", str(self.folder / f"etcd{n}")]
            command += ["--listen-client-urls", urls[n], "--advertise-client-urls", urls[n]]
            command += ["--listen-peer-urls", urls[3 + n], "--initial-advertise-peer-urls", urls[3 + n]]
            self.etcd.append(Process(f"e{n}", [*command, "--initial-cluster", everyone], self.folder / f"etcd{n}.log"))
            self.etcd[-1].start()
        return urls[:3]

    def add(self, like: Node) -> Node:
        """Starts a node on a machine of its own, in the zone of `like`."""
        name, command = f"n{self.made}", list(like.command)
        own = {"--name": name, "--machine": name, "--dir": self.folder / name, "--port": self._port + 10 * self.made}
        for flag, value in own.items():
            command[command.index(flag) + 1] = str(value)
        node = Node(name, command, self.folder / "logs" / f"{name}.log")
        self.made += 1
        self.nodes.append(node)
        self.urls.append(node.url)
        node.start()
        return node

    async def retire(self, node: Node, number: int) -> None:
        await node.end(number)
        self.nodes.remove(node)
        self.urls.remove(node.url)

    async def command(self, *words: str) -> None:
        """Runs a client command until it succeeds. The caller sets the deadline."""
        while True:
            access = {"KESTREL_URL": ",".join(self.urls), "KESTREL_TOKEN": self.token}
            with (self.folder / "commands.log").open("ab") as log:
                process = await asyncio.create_subprocess_exec(
                    *KESTREL, *words, env={**os.environ, **access}, stdout=log, stderr=log
                )
            try:
                if await process.wait() == 0:
                    return
            finally:
                if process.returncode is None:
                    process.kill()
            await asyncio.sleep(1)

    async def stop(self) -> None:
        for process in [*self.nodes, *self.etcd]:
            await process.end()
        if self._up:
            await self._up.end(signal.SIGTERM)
