"""Run one node. `kestrel machine` starts one of these for every two cores, and is the usual way to deploy.

  kestrel node --name a-0 --dir /var/lib/kestrel/a-0 --secret-file /etc/kestrel/secret \\
      --etcd http://10.0.0.1:2379,http://10.0.0.2:2379,http://10.0.0.3:2379 --host 10.0.0.1 --plaintext

SIGTERM hands the node's partitions to other leaders before it stops. SIGINT stops it at once.
"""

import argparse
import asyncio
import contextlib
import faulthandler
import gc
import os
import resource
import signal
import socket
import ssl
import sys
import threading
import time
from pathlib import Path
from typing import Literal

from kestrel.cli import archives, launching
from kestrel.cluster.config import NodeConfig, Role, TlsFiles, etcd_location
from kestrel.cluster.secret_files import read_secrets
from kestrel.errors import Invalid
from kestrel.hosts import EVERYWHERE, host_of, is_loopback
from kestrel.logs import start_logging
from kestrel.net.certificates import is_for_another_host
from kestrel.node.supervisor import LIFELINE
from kestrel.settings import Settings
from kestrel.storage.lock import locked
from kestrel.times import parse_duration, parse_time

# A node has one core. Libraries that start a thread for each of the machine's would fight over it.
_ONE_THREAD = ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS", "ARROW_IO_THREADS")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--name", required=True, help="unique in the cluster")
    add("--dir", required=True, type=Path, help="holds all of this node's data")
    add("--secret-file", required=True, type=Path, metavar="FILE", help="holds the secret that all nodes share")
    store = parser.add_mutually_exclusive_group(required=True)
    store.add_argument("--etcd", metavar="URL,URL,URL", help="the metadata store")
    store.add_argument("--etcd-file", type=Path, metavar="FILE", help="holds those URLs, to keep a password out of ps")
    store.add_argument("--sqlite", type=Path, metavar="FILE", help="the metadata store of a cluster on one machine")
    add("--namespace", default="kestrel", help="keeps clusters that share an etcd apart (default kestrel)")
    add("--host", default="127.0.0.1", help="the address to listen on (default 127.0.0.1)")
    add("--advertise", metavar="HOST", help="where others reach this node (default: --host, or the host name)")
    add("--port", type=int, default=7400, help="for HTTP (default 7400)")
    add("--peer-port", type=int, metavar="PORT", help="for other nodes (default: --port + 1)")
    add("--machine", default=socket.gethostname(), help="copies never share one (default: the host name)")
    add("--zone", default="", help="copies are spread over zones")
    add("--roles", default=",".join(Role), help="any of %(default)s (default: all)")
    for name, meaning in ("cert", "certificate"), ("key", "private key"), ("ca", "certificate authority"):
        add(f"--tls-{name}", metavar="FILE", help=f"the {meaning}, as PEM")
    # `Machine.plaintext` says what this gains, and why it is off. See `journal/tls-in-the-node.md`.
    add("--plaintext", action="store_true", help="listen beyond loopback without TLS, on a network that you trust")
    add("--expected-nodes", type=int, default=0, metavar="N", help="a new cluster waits for this many nodes")
    add("--gone-after", default="1m", metavar="TIME", help="replace a node that is silent for this long (default 1m)")
    archives.add_arguments(parser)
    add("--trusted-time", metavar="TIME", help="a moment known to have come, as --trust-clocks passes it on")
    add("--up-dir", type=Path, metavar="DIR", help="the cluster's folder, as `kestrel up` passes it on")
    add("--log-level", default="info", choices=["debug", "info", "warning", "error"])
    launching.add_counting_arguments(parser)


def configure(args: argparse.Namespace) -> NodeConfig:
    given = launching.given_settings(args)
    host = host_of(args.host, "--host")
    advertise = host_of(args.advertise or (socket.gethostname() if host in EVERYWHERE else host), "--advertise")
    if advertise in EVERYWHERE:
        raise Invalid(f"--advertise must be a name or address at which others reach this node, not {args.advertise}")
    archive, moved_from = archives.given(args)
    return NodeConfig(
        name=args.name,
        dir=args.dir.absolute(),
        secrets=read_secrets(args.secret_file),
        secret_file=args.secret_file.absolute(),
        meta=_meta(args),
        machine=args.machine,
        zone=args.zone,
        host=host,
        advertise=advertise,
        port=args.port,
        peer_port=args.peer_port or args.port + 1,
        roles=_roles(args.roles),
        tls=_tls(args, host, advertise),
        settings=launching.apply_settings(Settings(), given) if given else None,
        any_partitions=args.partitions is None,
        namespace=args.namespace,
        expected_nodes=args.expected_nodes,
        gone_after_ms=parse_duration(args.gone_after, "--gone-after"),
        archive=archive,
        moved_from=moved_from,
        up_dir=args.up_dir,
        trusted_ms=parse_time(args.trusted_time, "--trusted-time") if args.trusted_time else 0,
        pacing=os.environ.get("KESTREL_PACING", "adaptive"),
        spread_above=_spread_above(),
    )


def _spread_above() -> int | Literal["auto"]:
    if (text := os.environ.get("KESTREL_SPREAD_ABOVE", "").strip()) in ("auto", ""):
        return "auto"
    if not (text.isdecimal() and len(text) < 10):
        raise Invalid(f"KESTREL_SPREAD_ABOVE is {text!r}; use auto, 0 for never, or a number of events a second")
    return int(text)


def run(args: argparse.Namespace) -> int:
    config = configure(args)
    _prepare_process(config.name, args.log_level)
    with locked(config.dir, "node"):
        launching.require_free(config.host, config.port)
        launching.require_free(config.host, config.peer_port)
        import uvloop

        from kestrel.net.loop import Loop

        uvloop.run(_serve(config), loop_factory=Loop)
    return 0


def _meta(args: argparse.Namespace) -> str:
    if args.sqlite:
        return str(args.sqlite.absolute())
    return etcd_location(args.etcd_file.read_text(errors="replace").strip() if args.etcd_file else args.etcd)


def _roles(text: str) -> frozenset[Role]:
    try:
        return frozenset(Role(name.strip()) for name in text.split(","))
    except ValueError:
        raise Invalid(f"the roles {text!r} must be among {', '.join(Role)}") from None


def _tls(args: argparse.Namespace, host: str, advertise: str) -> TlsFiles | None:
    paths = args.tls_cert, args.tls_key, args.tls_ca
    if not any(paths):
        if not (args.plaintext or is_loopback(host)):
            raise Invalid(
                f"listening on {host or 'every address'} without TLS would show tokens and events to the network. "
                "Configure TLS, or on a trusted network give --plaintext (`plaintext = true` in a machine's file)"
            )
        return None
    if args.plaintext:
        raise Invalid("both TLS and plaintext are set; give one of them")
    if not all(paths):
        raise Invalid("TLS needs all of --tls-cert, --tls-key and --tls-ca")
    files = TlsFiles(*paths)
    try:
        files.client_context()
    except (OSError, ssl.SSLError) as error:
        raise Invalid(f"can't load the TLS files {', '.join(paths)}: {error}") from None
    if is_for_another_host(files, advertise):
        raise Invalid(
            f"{files.cert} is not valid for {advertise}, so other nodes would refuse this one. "
            "Set --advertise (`advertise` in a machine's file) to a name or address that the certificate holds"
        )
    return files


def _prepare_process(name: str, level: str) -> None:
    for variable in _ONE_THREAD:
        os.environ.setdefault(variable, "1")
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    start_logging(name, level.upper())
    faulthandler.enable()
    if os.environ.pop(LIFELINE, None):
        threading.Thread(target=_stop_with_supervisor, name="lifeline", daemon=True).start()


def _stop_with_supervisor() -> None:
    os.read(0, 1)
    os.kill(os.getpid(), signal.SIGINT)
    time.sleep(10)
    os.killpg(0, signal.SIGKILL)


async def _serve(config: NodeConfig) -> None:
    from kestrel.control.agent import HURRY
    from kestrel.node.node import run_node
    from kestrel.workers.memory import keep_freed_buffers

    def stop_at_once() -> None:
        HURRY.set()
        stop()

    def stop() -> None:
        if not serving.cancelling():
            serving.cancel()

    # With the default thresholds, collections over thousands of connections' objects pause the loop for long.
    gc.freeze()
    gc.set_threshold(10_000, 100, 100)
    sys.setswitchinterval(0.0005)  # The log's writer needs the interpreter lock a few times in each commit.
    keep_freed_buffers()
    serving = asyncio.create_task(run_node(config))
    loop = asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGTERM, stop)
    loop.add_signal_handler(signal.SIGINT, stop_at_once)
    with contextlib.suppress(asyncio.CancelledError):
        await serving
