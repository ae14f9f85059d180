"""Start a cluster on this machine, and supervise it until Ctrl-C. Run it again to reopen the same folder.

  kestrel up --dir ./cluster
  kestrel send events.ndjson --dir ./cluster

Each node stands for a machine of its own. Once events are accepted, DIR/cluster.json gives the addresses and a token.
"""

import argparse
import asyncio
import contextlib
import http.client
import json
import os
import signal
import time
from collections.abc import Sequence
from pathlib import Path
from secrets import token_hex

import msgspec
from msgspec import Struct

from kestrel import levels
from kestrel.cli import admin_token, archives, disasters, launching
from kestrel.cluster import changes, identity, recovery, restore
from kestrel.cluster.config import etcd_location, open_meta
from kestrel.cluster.secret_files import read_secrets
from kestrel.control.status import LISTED, Status
from kestrel.errors import Conflict, Invalid, Unavailable
from kestrel.keyring import fingerprint
from kestrel.log.logtime import HALTING, Doubt
from kestrel.log.route import COPIES
from kestrel.meta import codec
from kestrel.meta.store import MetaStore
from kestrel.net.tls import trusting
from kestrel.node.supervisor import PORTS_FOR_EACH_NODE, Child, Supervisor, node_command, say
from kestrel.settings import Settings
from kestrel.storage.bucket import check_client
from kestrel.storage.lock import locked
from kestrel.times import parse_duration

HOST = "127.0.0.1"
_DEFAULT_PORT = 7400
_SQLITE = "meta.sqlite"
_TLS_FILES = "cert", "key", "ca"
_STOP_S = 4.0
_REPAIRS_AFTER_S = 5.0
_EXPLAIN_EVERY_S = 15.0
_TEND_EVERY_S = 0.25


class Setup(Struct, frozen=True):
    """What reopening a folder must know."""

    nodes: int
    etcd: str
    namespace: str
    archive: str = ""
    moved_from: str = ""


class _Gateway(Struct, frozen=True):
    port: int
    ca_file: str | None
    """None without TLS."""

    @property
    def url(self) -> str:
        return f"{'https' if self.ca_file else 'http'}://{HOST}:{self.port}"

    def connect(self) -> http.client.HTTPConnection:
        if self.ca_file is None:
            return http.client.HTTPConnection(HOST, self.port, timeout=3)
        context = trusting(self.ca_file)
        return http.client.HTTPSConnection(HOST, self.port, timeout=3, context=context)


class _Admin:
    """The token in cluster.json. It moves to the newest secret once no gateway refuses that."""

    def __init__(self, path: Path, secret: str, gateways: list[_Gateway]) -> None:
        self.token = admin_token.make(secret, path.parent)
        self._path, self._secret, self._gateways = path, secret, gateways

    def follow_rotation(self) -> bool:
        """Returns whether the token has changed."""
        with contextlib.suppress(Invalid):
            if (secret := read_secrets(self._path)[-1]) != self._secret:
                token = admin_token.make(secret, self._path.parent)
                statuses = {_ask(gateway, "/v1/token", token)[0] for gateway in self._gateways}
                if 200 in statuses and 401 not in statuses:
                    self.token, self._secret = token, secret
                    return True
        return False


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--dir", required=True, type=Path, help="holds the cluster's data and logs")
    add("--nodes", type=int, metavar="N", help="at least 3 (default: 3, or as many as before)")
    add("--port", type=int, default=_DEFAULT_PORT, help="node i serves HTTP on PORT + 10 i (default %(default)s)")
    add("--etcd", metavar="URL,URL,URL", help="keep the metadata in etcd, under /kestrel-RANDOM/, not in SQLite")
    archives.add_arguments(parser)
    add("--no-restart", action="store_true", help="leave nodes that die dead")
    add("--gone-after", default="1m", metavar="TIME", help="replace a node that is silent for this long (default 1m)")
    add("--zones", type=int, default=0, metavar="N", help="deal the nodes out to this many zones")
    for name in _TLS_FILES:
        add(f"--tls-{name}", type=os.path.abspath, metavar="FILE", help=f"as for `kestrel node`, valid for {HOST}")
    launching.add_counting_arguments(parser)
    disasters.add_arguments(parser)


def run(args: argparse.Namespace) -> int:
    folder: Path = args.dir.resolve()
    disasters.check(args)
    given = launching.given_settings(args)
    parse_duration(args.gone_after, "--gone-after")
    with locked(folder, "`kestrel up`"):
        listing = folder / "cluster.json"
        listing.unlink(missing_ok=True)
        setup = _setup(folder, args)
        if setup.archive:
            check_client(setup.archive)
        ports = [args.port + PORTS_FOR_EACH_NODE * index for index in range(setup.nodes)]
        for port in ports:
            launching.require_free(HOST, port)
            launching.require_free(HOST, port + 1)
        secrets = _secrets(folder)
        launching.save_etcd(setup.etcd, folder)
        if args.recover_metadata:
            if not setup.etcd:
                disasters.set_aside_if_damaged(folder / _SQLITE)
            folders = [folder / name for name in _occupied(folder, 0, setup.nodes)]
            asyncio.run(disasters.recover_metadata(_open_meta(folder, setup), folders, secrets, args, alone=True))
        retired = asyncio.run(_open_cluster(folder, setup, secrets, given, args.restoring))
        (folder / "logs").mkdir(exist_ok=True)
        children = [_child(folder, setup, index, port, args) for index, port in enumerate(ports)]
        usable = [secret for secret in secrets if fingerprint(secret) not in retired]
        gateways = [_Gateway(port, args.tls_ca) for port in ports]
        admin = _Admin(folder / "secret", usable[-1], gateways)
        with Supervisor(children, signal.SIGINT, _STOP_S) as supervisor:
            for child in children:
                supervisor.start(child)
            if _await_ready(supervisor, gateways, admin.token, folder):
                _write_listing(folder, children, gateways, admin.token)
                print(f"Kestrel is up at {gateways[0].url}/ with {len(ports)} nodes; see {listing}", flush=True)
            while not supervisor.stopping:
                if supervisor.tend(restart=not args.no_restart) | admin.follow_rotation():
                    with contextlib.suppress(OSError):
                        _write_listing(folder, children, gateways, admin.token)
                supervisor.sleep(_TEND_EVERY_S)
    return 0


def _setup(folder: Path, args: argparse.Namespace) -> Setup:
    path = folder / "setup"
    etcd = etcd_location(args.etcd) if args.etcd is not None else ""
    buckets = archives.given(args)
    if args.nodes is not None and args.nodes < COPIES:
        raise Invalid(f"--nodes must be at least {COPIES}, because every event is kept on {COPIES}")
    if not path.exists():
        return Setup(args.nodes or COPIES, etcd, f"kestrel-{token_hex(4)}", *buckets)
    before = codec.decode(path.read_bytes(), Setup, str(path))
    if etcd and not before.etcd:
        raise Conflict(f"the cluster in {folder} was created without --etcd, and its metadata can't move")
    if args.nodes is not None and args.nodes < before.nodes and (needed := _occupied(folder, args.nodes, before.nodes)):
        raise Conflict(
            f"the cluster in {folder} has {before.nodes} nodes, not {args.nodes}. To shrink it, run "
            f"`kestrel cluster drain` and `kestrel cluster remove` on {', '.join(needed)}, then delete their folders"
        )
    buckets = buckets if args.archive else (before.archive, before.moved_from)
    return Setup(args.nodes or before.nodes, etcd or before.etcd, before.namespace, *buckets)


def _occupied(folder: Path, start: int, end: int) -> list[str]:
    return [f"n{index}" for index in range(start, end) if (folder / f"n{index}").exists()]


def _secrets(folder: Path) -> tuple[str, ...]:
    path = folder / "secret"
    if not path.exists():
        identity.write_private(path, token_hex(32).encode())
    return read_secrets(path)


def _open_meta(folder: Path, setup: Setup) -> MetaStore:
    return open_meta(setup.etcd or str(folder / _SQLITE), setup.namespace)


async def _open_cluster(
    folder: Path, setup: Setup, secrets: Sequence[str], given: dict[str, int], restoring: bool
) -> Sequence[str]:
    """Creates the cluster or checks the flags against it, so that a mistake is reported before any node runs.

    Returns the fingerprints of its retired secrets.
    """
    meta = _open_meta(folder, setup)
    async with contextlib.AsyncExitStack() as cleanup:
        cleanup.push_async_callback(meta.close)
        deadline = time.monotonic() + _EXPLAIN_EVERY_S
        while True:
            try:
                used = _occupied(folder, 0, setup.nodes)
                for name in used:
                    await recovery.require_current(meta, folder / name)
                cluster = await identity.read_cluster(meta)
                if cluster is None and used:
                    raise Conflict(f"{folder / used[0]} exists, but the metadata store is empty; use a new folder")
                base = cluster.settings if cluster else Settings(partitions=max(Settings().partitions, setup.nodes))
                if (changed := await changes.were_made(meta)) and given.keys() & changes.CHANGEABLE:
                    say("lateness and retention stay as `kestrel cluster set` left them")
                    given = {name: value for name, value in given.items() if name not in changes.CHANGEABLE}
                settings = launching.apply_settings(base, given)
                if cluster:
                    identity.check(cluster, secrets, settings, changed)
                identity.write_private(folder / "setup", codec.encode(setup))
                if restoring:
                    await restore.create_closed(meta, secrets, settings)
                cluster = await identity.find_or_create(meta, secrets, settings)
                identity.write_private(folder / admin_token.CLUSTER_FILE, f"{cluster.id}\n".encode())
                return cluster.retired
            except Unavailable as error:
                if time.monotonic() > deadline:
                    raise
                say(f"waiting for the metadata store: {error}")
                await asyncio.sleep(1)


def _child(folder: Path, setup: Setup, index: int, port: int, args: argparse.Namespace) -> Child:
    name = f"n{index}"
    command = node_command(
        *(
            "--name",
            name,
            "--machine",
            name,
            "--dir",
            folder / name,
            "--port",
            port,
            "--secret-file",
            folder / "secret",
        ),
        *(
            (launching.etcd_argument(setup.etcd, folder), "--namespace", setup.namespace)
            if setup.etcd
            else ("--sqlite", folder / _SQLITE)
        ),
        *(("--zone", f"z{index % args.zones}") if args.zones > 0 else ()),
        *(("--archive", setup.archive) if setup.archive else ()),
        *(("--moved-from", setup.moved_from) if setup.moved_from else ()),
        *("--expected-nodes", setup.nodes, "--gone-after", args.gone_after, "--up-dir", folder),
        *(f"--tls-{file}={path}" for file in _TLS_FILES if (path := getattr(args, f"tls_{file}"))),
        *disasters.node_flags(args),
    )
    return Child(name, command, folder / "logs" / f"{name}.log")


def _await_ready(supervisor: Supervisor, gateways: list[_Gateway], token: str, folder: Path) -> bool:
    waiting = list(gateways)
    explain_at = time.monotonic() + _EXPLAIN_EVERY_S
    repairs_at = time.monotonic() + _REPAIRS_AFTER_S
    while not supervisor.stopping:
        for child in supervisor.reap():
            say(child.last_words())
            raise Unavailable(f"node {child.name} {child.fate} while starting; see the lines above, from {child.log}")
        while waiting and _get(waiting[-1], "/healthz", token) is not None:
            waiting.pop()
        explain = time.monotonic() > explain_at
        if (not waiting or time.monotonic() > repairs_at) and (body := _get(gateways[0], "/v1/status", token)):
            status = msgspec.json.decode(body, type=Status)
            # Copies of files can take hours to remake, or be lost, and the cluster works without them.
            # So it does with one full disk, for which /healthz fails too.
            up = sum(node.state in ("up", "draining", "drained") for node in status.nodes)
            rejoined = up >= min(len(gateways), LISTED)
            dated = not any(problem.what in HALTING for problem in status.problems)
            served = status.summary.partitions_available == status.summary.partitions
            if (not waiting or rejoined) and served and dated and _finish_upgrade(status, gateways[0], token):
                _explain_stale_answers(status)
                return True
            if explain:
                _explain(status, gateways[0], folder)
        if explain:
            explain_at = time.monotonic() + _EXPLAIN_EVERY_S
        time.sleep(0.03)
    return False


def _finish_upgrade(status: Status, gateway: _Gateway, token: str) -> bool:
    """Returns whether that is done, or is refused because of a node that `up` doesn't run."""
    if status.level == levels.NEWEST:
        return not status.below_level()
    code, body = _ask(gateway, "/v1/upgrade/finish", token, "POST")
    if code == Conflict.status:
        say(json.loads(body)["detail"])
    return code == Conflict.status


def _explain_stale_answers(status: Status) -> None:
    """This command has the nodes' clock, so it can't confirm a long pause itself."""
    # Status adds the folder to the command that follows.
    words = Doubt.UNCONFIRMED.partition("`")[0], Doubt.SENDERS_DIFFER
    if doubt := next((problem for problem in status.problems if problem.what.startswith(words)), None):
        say(doubt.what)


def _explain(status: Status, gateway: _Gateway, folder: Path) -> None:
    say("the cluster does not accept events yet:")
    for problem in status.problems[:10]:
        say(f"  {problem.subject}: {problem.what}. {problem.action}")
    say(
        f"  Until it does, commands need KESTREL_URL={gateway.url} "
        f"KESTREL_TOKEN=$(kestrel cluster admin-token {folder / 'secret'})"
    )


def _get(gateway: _Gateway, path: str, token: str) -> bytes | None:
    status, body = _ask(gateway, path, token)
    return body if status == 200 else None


def _ask(gateway: _Gateway, path: str, token: str, method: str = "GET") -> tuple[int, bytes]:
    """The status is 0 if there is no answer."""
    with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(gateway.connect()) as connection:
        connection.request(method, path, headers={"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, response.read()
    return 0, b""


def _write_listing(folder: Path, children: list[Child], gateways: list[_Gateway], token: str) -> None:
    listing = {
        "gateways": [gateway.url for gateway in gateways],
        "admin_token": token,
        "nodes": [
            {"name": child.name, "pid": child.pid, "dir": str(folder / child.name), "command": child.command}
            for child in children
        ],
    }
    identity.write_private(folder / "cluster.json", json.dumps(listing, indent=2).encode() + b"\n")
