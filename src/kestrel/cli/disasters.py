"""The flags of `up` and `machine` that recover from a disaster. They act once, before any node starts."""

import argparse
import asyncio
import contextlib
import os
import sqlite3
from collections.abc import Sequence
from pathlib import Path

from kestrel.cluster.config import NodeConfig
from kestrel.cluster.recovery import Recovery, read_disk, require_current
from kestrel.cluster.restore import create_closed
from kestrel.errors import Invalid, Unavailable
from kestrel.meta import generations
from kestrel.meta.sqlite import is_damage
from kestrel.meta.store import MetaStore
from kestrel.node.supervisor import say
from kestrel.storage.lock import locked
from kestrel.times import format_time, now_ms

_RETRY_S = 5.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("after a disaster (see docs/runbook.md)").add_argument
    add("--recover-metadata", action="store_true", help="rebuild a lost or outdated metadata store from the disks")
    add("--accept-loss", action="store_true", help="with --recover-metadata: go on without some replicas' disks")
    add("--restoring", action="store_true", help="a new cluster refuses events and reads until `kestrel restore` ends")
    add("--trust-clocks", action="store_true", help="the clocks are right now, though they have jumped far ahead")


def check(args: argparse.Namespace) -> None:
    if args.accept_loss and not args.recover_metadata:
        raise Invalid("--accept-loss has a meaning only with --recover-metadata")
    if args.restoring and args.recover_metadata:
        raise Invalid("--restoring is for a new cluster, and --recover-metadata for an old one; give one of them")


def node_flags(args: argparse.Namespace) -> list[str]:
    """They name the moment, so that a node that starts again later does not trust whatever its clock shows then."""
    return [f"--trusted-time={format_time(now_ms())}"] if args.trust_clocks else []


async def await_restore(meta: MetaStore, folders: Sequence[Path], config: NodeConfig) -> None:
    """Closes `meta`."""
    async with contextlib.AsyncExitStack() as cleanup:
        cleanup.push_async_callback(meta.close)
        while True:
            try:
                for folder in folders:
                    await require_current(meta, folder)
                return await create_closed(meta, config.secrets, config.settings)
            except Unavailable as error:
                say(f"waiting for the metadata store: {error}")
                await asyncio.sleep(_RETRY_S)


def set_aside_if_damaged(path: Path) -> None:
    """An SQLite store that can't be read is as good as lost."""
    path = generations.newest(path)
    try:
        with contextlib.closing(sqlite3.connect(path)) as db:
            if db.execute("PRAGMA integrity_check").fetchone() == ("ok",):
                return
    except sqlite3.DatabaseError as error:
        if not is_damage(error):
            return
    say(f"{path} is damaged; keeping it as {path.name}.damaged")
    for suffix in "-wal", "-shm", "":
        with contextlib.suppress(FileNotFoundError):
            os.replace(f"{path}{suffix}", f"{path}.damaged{suffix}")
    path.touch(0o600)  # Empty, so that no earlier file takes its place.


async def recover_metadata(
    meta: MetaStore, folders: Sequence[Path], secrets: Sequence[str], args: argparse.Namespace, *, alone: bool
) -> None:
    """Closes `meta`."""
    async with contextlib.AsyncExitStack() as cleanup:
        cleanup.push_async_callback(meta.close)
        disks = []
        for folder in filter(Path.is_dir, folders):
            cleanup.enter_context(locked(folder, "node"))
            if disk := await asyncio.to_thread(read_disk, folder):
                disks.append(disk)
        rebuilt = await Recovery(meta, disks, secrets, say, accept_loss=args.accept_loss, alone=alone).run()
    say("the metadata store has been rebuilt" if rebuilt else "the metadata store is current, and is left as it is")
