"""A cluster on this machine, driven only by the documented commands."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Collection
from pathlib import Path

from .bucket import URL, Bucket
from .disks import Disk
from .process import Process

PORTS = 200
MOST_NODES = 18
"""Each takes ten ports; etcd and the bucket have the rest."""
GONE_AFTER_S = 20
WORKERS = (
    *("read", "stream", "step", "recount", "lists", "scan", "log", "compact", "audit", "replay", "breakdown"),
    *("books", "spend", "series", "rounds"),
)
SERVING = "kestrel.gateway.serving_process"
COUNTING = ["--lateness", "3s", "--ahead", "2s", "--dedup-window", "2m"]
_FIRST_GROUP = 50_000
_INSIDE = "KESTREL_CHECK_NAMESPACES"


def enter_namespaces() -> None:
    """Starts this program again with mounts and a network of its own, so that its disks and cuts end with it."""
    if os.environ.get(_INSIDE) != str(os.getpid()):
        environment = os.environ | {_INSIDE: str(os.getpid())}
        os.execvpe("unshare", ["unshare", "--mount", "--net", *sys.orig_argv], environment)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    groups = range(_FIRST_GROUP, _FIRST_GROUP + MOST_NODES)
    marks = "".join(f"ct direction original meta skgid {group} ct mark set {group};" for group in groups)
    chain = f"table inet callers {{ chain leaving {{ type filter hook output priority 0; {marks} }}; }}"
    subprocess.run(["nft", chain], check=True)


class Node(Process):
    def flag(self, name: str) -> str:
        return self.command[self.command.index(name) + 1] if name in self.command else ""

    @property
    def folder(self) -> Path:
        return Path(self.flag("--dir"))

    @property
    def url(self) -> str:
        return f"{'https' if self.flag('--tls-cert') else 'http'}://127.0.0.1:{self.flag('--port')}"

    def start_with(self, python: str, tripwires: Path | None) -> None:
        program = [str(Path(__file__).with_name("tripwires.py"))] if tripwires else ["-m", "kestrel"]
        self.command = [python, "-P", *program, *self.command[self.command.index("node") :]]
        self.env = self.env | {"KESTREL_TRIPWIRES": str(tripwires)}
        self.start()

    async def lose_power(self, stall: float = 0) -> None:
        """That also deletes the node's note of its progress. Each note begins with its log's path."""
        await super().lose_power(stall)
        own = bytes((self.folder / "log").resolve()) + b"\0"
        for path in Path("/dev/shm").glob("kestrel-progress-*"):
            with contextlib.suppress(OSError), path.open("rb") as note:
                if note.read(len(own)) == own:
                    path.unlink()

    def workers(self) -> dict[str, int]:
        """One pid for each kind."""
        return {kind: pid for pid, kind in self.children().items()}

    def pids(self, kind: str) -> list[int]:
        return [pid for pid, each in self.children().items() if each == kind]

    def family(self) -> list[int]:
        """The node and all its children."""
        return [self.pid, *self._child_pids()]

    def _child_pids(self) -> list[int]:
        found: list[int] = []
        for listing in Path(f"/proc/{self.pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                found += map(int, listing.read_text().split())
        return found

    def children(self) -> dict[int, str]:
        """By pid, the kind of worker that each child's command line names."""
        found: dict[int, str] = {}
        for pid in self._child_pids():
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                for kind in {*WORKERS, SERVING}.intersection(words):
                    found[pid] = kind
        return found

    def signal_workers(self, kinds: Collection[str], number: int) -> None:
        for pid, kind in self.children().items():
            if kind in kinds:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)


class Local:
    def __init__(self, folder: Path, port: int, python: str, trap: bool, bucket: bool, machines: bool = False) -> None:
        self.folder, self._port = folder, port
        self.python = python
        self._machines = machines
        self._disks: dict[str, Disk] = {}
        root = Path(__file__).parents[2]
        own = [root / "tests/bucket/quick"] * bucket + [root] * trap
        search = os.pathsep.join([*filter(None, [os.environ.get("PYTHONPATH")]), *map(str, own)])
        plugin = {"KESTREL_PLUGINS": f"{__package__}.trap"}
        self.bucket = Bucket(port + PORTS - 8, folder / "bucket.log") if bucket else None
        self.env = (plugin if trap else {}) | (self.bucket.env if self.bucket else {})
        self.env |= {"PYTHONPATH": search} if own else {}
        self.spares: list[Node] = []
        """Nodes with only the `history` role."""
        self._launch: list[str] = []
        self.etcd_urls: list[str] = []
        self.nodes: list[Node] = []
        self.etcd: list[Process] = []
        self.urls: list[str] = []
        self.token = ""
        self.made = 0
        self.most_serving = 0
        """The most serving processes of one node that a fault has met."""
        self._up: Process | None = None

    def count_referrals(self, when: str) -> Path:
        """Call it before `start`. Returns a file that grows by a byte with each update of counts from a standby."""
        (tally := self.folder.with_name("referred")).touch()
        search = [self.env.get("PYTHONPATH", os.environ.get("PYTHONPATH")), str(Path(__file__).with_name("referring"))]
        self.env |= {"PYTHONPATH": os.pathsep.join(filter(None, search))}
        self.env |= {"KESTREL_REFERRALS": when, "KESTREL_REFERRED": str(tally)}
        return tally

    @property
    def _kestrel(self) -> list[str]:
        return [self.python, "-m", "kestrel"]

    async def start(self, nodes: int, zones: int, etcd: bool, partitions: int | None) -> None:
        logs = self.folder / "logs"
        logs.mkdir(parents=True)
        if self._machines:
            (self.folder / "images").mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "images", self.folder / "images"], check=True)
        command = [*self._kestrel, "up", "--dir", str(self.folder), "--port", str(self._port), "--nodes", str(nodes)]
        command += ["--no-restart", "--gone-after", f"{GONE_AFTER_S}s", *COUNTING]
        command += ["--zones", str(zones)] if zones else []
        command += ["--partitions", str(partitions)] if partitions else []
        if etcd:
            self.etcd_urls = self._start_etcd()
            command += ["--etcd", ",".join(self.etcd_urls)]
        if self.bucket:
            await self.bucket.start()
            command += ["--archive", URL]
        self._launch, self.made = command, nodes
        await self.up()
        if self.bucket:
            self.spares = [self._start_like(self.nodes[0], "--roles", "history") for _ in range(2)]

    async def up(self, *flags: str) -> None:
        logs, listing = self.folder / "logs", self.folder / "cluster.json"
        listing.unlink(missing_ok=True)
        self._up = Process("up", [*self._launch, *flags], logs / "up.log", env=self.env)
        self._up.start()
        async with asyncio.timeout(180):
            while not listing.exists():
                if not self._up.running:
                    raise ConnectionError(f"kestrel up failed:\n{self._up.log.read_text()[-600:]}")
                await asyncio.sleep(0.1)
        found = json.loads(listing.read_text())
        self.nodes = [
            Node(n["name"], n["command"], logs / f"{n['name']}.log", n["pid"], self.env) for n in found["nodes"]
        ]
        self.urls[:], self.token = found["gateways"], found["admin_token"]
        if self._machines:
            await asyncio.gather(*(node.end(signal.SIGTERM) for node in self.nodes))
            for node in self.nodes:
                before = node.folder.rename(self.folder / "moved")
                shutil.copytree(before, self._give_machine(node).folder, dirs_exist_ok=True)
                shutil.rmtree(before)
                subprocess.run(["sync", "--file-system", node.folder], check=True)
                node.start()
            async with asyncio.timeout(180):
                await self.command("cluster", "wait")

    def _disk(self, name: str) -> Disk | None:
        if self._machines and name not in self._disks:
            self._disks[name] = Disk(self.folder / name, self.folder / "images")
        return self._disks.get(name)

    def _give_machine(self, node: Node) -> Node:
        if self._machines:
            node.disk, node.group = self._disk(node.name), _FIRST_GROUP + int(node.name[1:])
        return node

    async def secure(self) -> None:
        """Restarts the nodes with a certificate, which `kestrel up` does not take."""
        signed = ["-CA", "ca.pem", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE"]
        signed += ["-addext", "subjectAltName=IP:127.0.0.1"]
        for name, options in ("ca", ["-addext", "keyUsage=critical,keyCertSign"]), ("node", signed):
            command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
            command += ["-subj", f"/O={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem", *options]
            await asyncio.to_thread(subprocess.run, command, cwd=self.folder, check=True, capture_output=True)
        os.environ["KESTREL_CA_FILE"] = str(self.folder / "ca.pem")
        await asyncio.gather(*(node.end() for node in self.nodes + self.spares))
        for node in self.nodes + self.spares:
            for flag, name in ("--tls-cert", "node.pem"), ("--tls-key", "node.key"), ("--tls-ca", "ca.pem"):
                node.command += [flag, str(self.folder / name)]
            node.start()
        self.urls[:] = [node.url for node in self.nodes]
        async with asyncio.timeout(180):
            await self.command("cluster", "wait")

    async def down(self) -> None:
        await asyncio.gather(*(node.end() for node in self.nodes + self.spares))
        if self._up:
            await self._up.end(signal.SIGTERM)

    def _start_etcd(self) -> list[str]:
        urls = [f"http://127.0.0.1:{self._port + PORTS - 6 + n}" for n in range(6)]
        everyone = ",".join(f"e{n}={urls[3 + n]}" for n in range(3))
        for n in range(3):
            command = ["etcd", "--name", f"e{n}", "--data-dir", str(self.folder / f"etcd{n}")]
            command += ["--listen-client-urls", urls[n], "--advertise-client-urls", urls[n]]
            command += ["--listen-peer-urls", urls[3 + n], "--initial-advertise-peer-urls", urls[3 + n]]
            self.etcd.append(Process(f"e{n}", [*command, "--initial-cluster", everyone], self.folder / f"etcd{n}.log"))
            self.etcd[-1].disk = self._disk(f"etcd{n}")
            self.etcd[-1].start()
        return urls[:3]

    def add(self, like: Node) -> Node:
        self.nodes.append(node := self._start_like(like))
        self.urls.append(node.url)
        return node

    def _start_like(self, like: Node, *flags: str) -> Node:
        """Starts a node on a machine of its own, in the zone of `like`."""
        name, command = f"n{self.made}", [*like.command, *flags]
        own = {"--name": name, "--machine": name, "--dir": self.folder / name, "--port": self._port + 10 * self.made}
        for flag, value in own.items():
            command[command.index(flag) + 1] = str(value)
        env = self.env | {"KESTREL_TRIPWIRES": like.env.get("KESTREL_TRIPWIRES", "")}  # Its command may need them.
        node = Node(name, command, self.folder / "logs" / f"{name}.log", env=env)
        self.made += 1
        self._give_machine(node).start()
        return node

    async def retire(self, node: Node, number: int) -> None:
        await node.end(number)
        self.nodes.remove(node)
        self.urls.remove(node.url)

    async def attempt(self, *words: str) -> bool:
        """Runs a client command once."""
        access = {"KESTREL_URL": ",".join(self.urls), "KESTREL_TOKEN": self.token}
        with (self.folder / "commands.log").open("ab") as log:
            process = await asyncio.create_subprocess_exec(
                *self._kestrel, *words, env={**os.environ, **access}, stdout=log, stderr=log
            )
        try:
            return await process.wait() == 0
        finally:
            if process.returncode is None:
                process.kill()

    async def command(self, *words: str) -> None:
        """Runs a client command until it succeeds. The caller sets the deadline."""
        while not await self.attempt(*words):
            await asyncio.sleep(1)

    async def stop(self) -> None:
        await self.down()
        for member in self.etcd:
            await member.end()
        if self.bucket:
            await self.bucket.stop()
        if self._machines:
            for folder in [disk.folder for disk in self._disks.values()] + [self.folder / "images"]:
                subprocess.run(["umount", "--lazy", folder], check=False)
