"""Run a local three-node cluster with made-up traffic, and show what Kestrel does in about two minutes.

It seeds a week of history, and sends live traffic with late and resent events. A click farm attacks an advertiser. A
breakdown finds it, a block stops it, and a replay takes it off the bill. The cluster then keeps running. Ctrl-C stops
it and deletes its data.

example:
  kestrel demo
"""

import argparse
import asyncio
import signal
import socket
import tempfile
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, suppress
from pathlib import Path

from kestrel.cli.demoad import serving_ad
from kestrel.cli.demostory import Story
from kestrel.cli.output import say
from kestrel.client import Access, AsyncClient
from kestrel.errors import KestrelError, Unavailable
from kestrel.python import python_module

NODES = 3
PORTS = 10 * NODES + 3
"""The last two are for the ad's page and its collector."""
FIRST_PORT = 7400
SETTINGS = ("--partitions", "3", "--lateness", "5s", "--ahead", "2s")
PATIENCE_S = 86_400.0
"""People stop nodes to see what happens. The story goes on when the cluster is back."""
LAST_LINES = 20
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--port", type=int, help=f"the first of {PORTS} ports (default: {FIRST_PORT}, or the next free)"
    )
    parser.add_argument("--once", action="store_true", help="stop when the story is told")


def run(args: argparse.Namespace) -> int:
    with tempfile.TemporaryDirectory(prefix="kestrel-demo-") as folder:
        asyncio.run(_until_signalled(Path(folder), args.port or _free_ports(), args.once))
    say("The demo has stopped, and its data is deleted.")
    return 0


def _free_ports() -> int:
    for first in range(FIRST_PORT, FIRST_PORT + 5000, 100):
        with suppress(OSError), ExitStack() as held:
            for port in range(first, first + PORTS):
                held.enter_context(socket.create_server(("127.0.0.1", port)))
            return first
    raise Unavailable(f"found no {PORTS} free ports in a row; name the first with --port")


async def _until_signalled(folder: Path, port: int, once: bool) -> None:
    stop = asyncio.Event()
    for number in STOP_SIGNALS:
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    say(f"Starting {NODES} nodes in {folder / 'data'} ...")
    async with _cluster(folder, port) as up:
        story = asyncio.create_task(_tell(folder, port + PORTS - 2, once))
        ends = [story, asyncio.create_task(stop.wait()), asyncio.create_task(up.wait())]
        done, _ = await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
        for task in ends:
            task.cancel()
        await asyncio.gather(*ends, return_exceptions=True)
    if story in done and not stop.is_set():
        story.result()
    elif not stop.is_set():
        said, kept = (folder / "up.log").read_text(errors="replace").strip(), _keep_logs(folder)
        *before, last = said.replace(str(folder / "data" / "logs"), str(kept)).splitlines()[-LAST_LINES:] or [""]
        for line in before:
            say(line)
        raise KestrelError(f"the cluster stopped: {last.removeprefix('kestrel: ')}")


def _keep_logs(folder: Path) -> Path:
    """Moves the nodes' logs, if there are any, out of the folder that is about to be deleted."""
    logs = folder / "data" / "logs"
    return logs.rename(tempfile.mkdtemp(prefix="kestrel-demo-logs-")) if logs.exists() else logs


@asynccontextmanager
async def _cluster(folder: Path, port: int) -> AsyncIterator[asyncio.subprocess.Process]:
    command = python_module("kestrel", "up", "--dir", str(folder / "data"), "--nodes", str(NODES), "--port", str(port))
    with (folder / "up.log").open("wb") as log:
        up = await asyncio.create_subprocess_exec(
            *command, *SETTINGS, stdin=asyncio.subprocess.DEVNULL, stdout=log, stderr=log
        )
    try:
        yield up
    finally:
        with suppress(ProcessLookupError):
            up.terminate()
        await up.wait()


async def _tell(folder: Path, ad_port: int, once: bool) -> None:
    data = folder / "data"
    while not (data / "cluster.json").exists():
        await asyncio.sleep(0.1)
    async with (
        AsyncClient(Access.from_dir(data), timeout=PATIENCE_S) as client,
        serving_ad(folder, data, ad_port) as ad,
    ):
        try:
            await Story(client, data, ad).tell(once)
        except KestrelError as error:
            if once:
                raise
            say(f"The story ends here: {error}")
            say("The cluster and its data stay until Ctrl-C.")
            await asyncio.Event().wait()
