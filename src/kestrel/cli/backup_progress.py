"""What `kestrel backup` and `kestrel restore` share."""

import argparse
import asyncio
import re
from collections.abc import Coroutine
from pathlib import Path
from typing import Any, TypeVar

from kestrel.backup.destination import Destination, Manifest
from kestrel.backup.folder import Folder
from kestrel.backup.in_bucket import InBucket
from kestrel.backup.work import Transferred
from kestrel.cli import options
from kestrel.cli.output import say
from kestrel.cli.progress import Progress
from kestrel.client import AsyncClient
from kestrel.errors import Invalid
from kestrel.limits import KIB, MIB
from kestrel.storage.bucket import bucket_url, check_client
from kestrel.timeline.files import FileRef
from kestrel.times import parse_duration
from kestrel.words import plural

T = TypeVar("T")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", metavar="FOLDER", help="the backup's folder, or s3://BUCKET/PREFIX")
    parser.add_argument(
        "--timeout", default="5m", metavar="DURATION", help="give up when one step fails for this long (default: 5m)"
    )
    options.add_cluster(parser)


def destination_of(args: argparse.Namespace) -> Destination:
    if args.folder.startswith("s3:/"):
        check_client(url := bucket_url(args.folder))
        return InBucket(url, _timeout_s(args))
    if scheme := re.match(r"([A-Za-z][A-Za-z0-9+.-]+):/", args.folder):
        raise Invalid(f"a backup is kept in a local folder or at s3://, and {scheme[1]}:// is not supported")
    if not args.folder:
        raise Invalid("the backup's folder has no name")
    return Folder(Path(args.folder))


def connect(args: argparse.Namespace) -> AsyncClient:
    return AsyncClient(options.access(args), timeout=_timeout_s(args))


def _timeout_s(args: argparse.Namespace) -> float:
    return parse_duration(args.timeout, "--timeout") / 1000


async def showing(title: str, transferred: Transferred, work: Coroutine[Any, Any, T]) -> T:
    task = asyncio.create_task(work)
    try:
        with Progress(title) as progress:
            while not (await asyncio.wait([task], timeout=0.2))[0]:
                if transferred.bytes_due:
                    partitions = f"{transferred.partitions_done} of {transferred.partitions} partitions"
                    detail = f"{size(transferred.bytes_done)}, {partitions}"
                else:
                    detail = "waiting for the latest events to be archived"
                progress.show(transferred.bytes_done, transferred.bytes_due, detail)
        return task.result()
    finally:
        task.cancel()
        await asyncio.wait([task])


def summary(manifest: Manifest, files: list[FileRef], transferred: Transferred, seconds: float) -> dict[str, Any]:
    return {
        "cluster": manifest.cluster,
        "began": manifest.began,
        "records": sum(ref.rows for ref in files if ref.kind == "archive"),
        "files": len(files),
        "bytes": sum(ref.size for ref in files),
        "lacking": manifest.lacking,
        "copied_bytes": transferred.bytes_copied,
        "seconds": round(seconds, 3),
    }


def contents(facts: dict[str, Any]) -> str:
    return f"{plural(facts['records'], 'record')} in {plural(facts['files'], 'file')}, {size(facts['bytes'])}"


def say_lacking(manifest: Manifest) -> None:
    if manifest.lacking:
        say(
            f"It lacks {plural(len(manifest.lacking), 'file')} that the cluster had lost: {', '.join(manifest.lacking)}"
        )


def size(count: int) -> str:
    return f"{count / MIB:,.1f} MiB" if count >= MIB else f"{count / KIB:,.0f} KiB"
