"""Start this machine's nodes, join them to a cluster, and start them again if they die.

  kestrel machine /etc/kestrel/machine.toml

The file can be the same on every machine:

  etcd = ["http://10.0.0.1:2379", "http://10.0.0.2:2379", "http://10.0.0.3:2379"]
  secret_file = "/etc/kestrel/secret"
  dir = "/var/lib/kestrel"
  host = "0.0.0.0"
  plaintext = true  # Or a [tls] table.
  nodes = 4

Node i is called MACHINE-i and uses the ports PORT + 10 i and the next. docs/deploy.md lists every key.
"""

import argparse
import asyncio
import contextlib
import re
import signal
import socket
import time
import tomllib
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from kestrel import resources
from kestrel.cli import disasters, launching, node
from kestrel.cluster import identity
from kestrel.cluster.config import Role, TlsFiles
from kestrel.errors import Invalid
from kestrel.node.supervisor import PORTS_FOR_EACH_NODE, Child, Supervisor, node_command
from kestrel.storage.bucket import check_client
from kestrel.storage.lock import locked

_STOP_S = 15.0
SESSION_NICENESS = -10
"""Of each node's session, where Linux shares cores between sessions first. See `journal/cores-for-loops.md`."""
Count = Annotated[int, Meta(ge=1, le=1000)]


class Group(Struct, forbid_unknown_fields=True):
    count: Count = 1
    roles: tuple[Role, ...] = tuple(Role)


class Counting(Struct, forbid_unknown_fields=True):
    partitions: int | None = None
    lateness: str | None = None
    ahead: str | None = None
    dedup_window: str | None = None
    retention: str | None = None


class Machine(Struct, forbid_unknown_fields=True, kw_only=True):
    etcd: list[str]
    secret_file: str
    dir: str
    name: str | None = None
    zone: str | None = None
    host: str | None = None
    advertise: str | None = None
    port: int = 7400
    nodes: Count | list[Group] | None = None
    """A number of nodes with every role, or groups. By default, one node for every two cores."""
    namespace: str | None = None
    expected_nodes: int | None = None
    gone_after: str | None = None
    archive: str | None = None
    moved_from: str | None = None
    log_level: str | None = None
    plaintext: bool = False
    """Without TLS, nodes carried about a third more events. It is off because the network could then steal tokens and
    act as a node, so turn it on only where that is trusted. See `journal/tls-in-the-node.md`."""
    tls: TlsFiles | None = None
    counting: Counting = msgspec.field(default_factory=Counting)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=Path, help="a TOML file; relative paths in it start at its folder")
    parser.add_argument("--name", help="this machine's name, instead of the file's or the host name")
    parser.add_argument("--zone", help="this machine's zone, instead of the file's")
    parser.add_argument("--plaintext", action="store_true", help="as `plaintext = true` in the file")
    parser.add_argument("--check", action="store_true", help="check the file, print the nodes' commands and exit")
    disasters.add_arguments(parser)


def run(args: argparse.Namespace) -> int:
    disasters.check(args)
    machine = load(args.config)
    machine.name, machine.zone = args.name or machine.name, args.zone or machine.zone
    machine.plaintext |= args.plaintext
    base = args.config.absolute().parent
    nodes = node_arguments(machine, base)
    parser = argparse.ArgumentParser(prog=str(args.config))
    node.add_arguments(parser)
    configs = [node.configure(parser.parse_args(arguments)) for arguments in nodes]
    first, folder = configs[0], base / machine.dir
    if first.archive:
        check_client(first.archive)
    if stranded := sorted(_node_folders(folder) - {config.dir.name for config in configs}):
        raise Invalid(
            f"{folder} holds the data of {', '.join(stranded)}, which this machine's `name` and `nodes` would not "
            "start. Set those as they were. If those nodes were drained and removed, move their folders away"
        )
    etcd = launching.etcd_argument(first.meta, folder)
    nodes = [[etcd if word.startswith("--etcd=") else word for word in arguments] for arguments in nodes]
    nodes = [arguments + disasters.node_flags(args) for arguments in nodes]
    if args.check:
        print("\n".join(" ".join(["kestrel node", *arguments]) for arguments in nodes))
        return 0
    children = [Child(config.name, node_command(*arguments)) for config, arguments in zip(configs, nodes, strict=True)]
    with locked(folder, "`kestrel machine`"):
        for config in configs:
            launching.require_free(config.host, config.port)
            launching.require_free(config.host, config.peer_port)
        launching.save_etcd(first.meta, folder)
        if args.recover_metadata:
            folders = [config.dir for config in configs]
            asyncio.run(disasters.recover_metadata(first.open_meta(), folders, first.secrets, args, alone=False))
        if args.restoring:
            asyncio.run(disasters.await_restore(first.open_meta(), [each.dir for each in configs], first))
        with Supervisor(children, signal.SIGTERM, _STOP_S) as supervisor:
            for child in children:
                supervisor.start(child)
            favoured: dict[str, float] = {}
            while not supervisor.stopping:
                supervisor.tend(restart=True)
                favour_one(children, favoured)
                time.sleep(0.2)
    return 0


def favour_one(children: list[Child], favoured: dict[str, float]) -> None:
    """Lets a node take a core before other programs do, if this process may. `favoured` has each one's start time.

    Without privileges, the whole machine may make only one such change in a tenth of a second.
    """
    for child in children:
        if child.process and favoured.get(child.name) != child.started_at:
            favoured[child.name] = child.started_at
            with contextlib.suppress(OSError):
                Path(f"/proc/{child.pid}/autogroup").write_text(str(SESSION_NICENESS))
            return


def _node_folders(folder: Path) -> set[str]:
    return {path.parent.name for path in folder.glob(f"*/{identity.FILE_NAME}*")}


def load(path: Path) -> Machine:
    try:
        return msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), Machine)
    except (tomllib.TOMLDecodeError, UnicodeDecodeError, msgspec.ValidationError) as error:
        raise Invalid(f"{path}: {error}; `kestrel machine --help` shows an example") from None


def node_arguments(machine: Machine, base: Path) -> list[list[str]]:
    """The arguments of `kestrel node` for each node."""
    name = machine.name or socket.gethostname()
    # A machine that comes back with fewer cores still starts the nodes that it had.
    numbers = [re.fullmatch(rf"{re.escape(name)}-(\d+)", folder) for folder in _node_folders(base / machine.dir)]
    groups = machine.nodes or max(1, resources.cores() // 2, *(int(found[1]) + 1 for found in numbers if found))
    if isinstance(groups, int):
        groups = [Group(groups)]
    shared: dict[str, object] = {
        "machine": name,
        "etcd": ",".join(machine.etcd),
        "secret_file": base / machine.secret_file,
        **{
            key: getattr(machine, key)
            for key in (
                "zone",
                "host",
                "advertise",
                "namespace",
                "expected_nodes",
                "gone_after",
                "archive",
                "moved_from",
                "log_level",
            )
        },
        **msgspec.structs.asdict(machine.counting),
    }
    shared |= {key: None for key in ("zone", "advertise", "archive", "moved_from") if shared[key] == ""}
    if machine.tls:
        shared |= {f"tls_{key}": base / path for key, path in msgspec.structs.asdict(machine.tls).items()}
    nodes = []
    for index, roles in enumerate(group.roles for group in groups for _ in range(group.count)):
        own = {
            "name": f"{name}-{index}",
            "dir": base / machine.dir / f"{name}-{index}",
            "port": machine.port + PORTS_FOR_EACH_NODE * index,
            "roles": ",".join(roles),
        }
        nodes.append([f"{launching.flag(key)}={value}" for key, value in (own | shared).items() if value is not None])
        nodes[-1] += ["--plaintext"] if machine.plaintext else []
    return nodes
