"""Back a running cluster up into a folder or a bucket. Run it again to update that, or after an interruption.

It holds every event that was acknowledged before it began, with all epochs, rates and invoices.

example:
  kestrel backup /mnt/backups/kestrel --dir data
  kestrel backup s3://backups/kestrel --dir data
"""

import argparse
import asyncio
import time

from kestrel.backup.destination import Destination
from kestrel.backup.take import Backup
from kestrel.cli import backup_progress
from kestrel.cli.output import note, print_json, say
from kestrel.client import AsyncClient


def add_arguments(parser: argparse.ArgumentParser) -> None:
    backup_progress.add_arguments(parser)
    parser.add_argument("--verify", action="store_true", help="no effect: each run rereads every file")
    parser.add_argument("--replace", action="store_true", help="overwrite another cluster's backup, or a better one")


def run(args: argparse.Namespace) -> int:
    destination, client = backup_progress.destination_of(args), backup_progress.connect(args)
    with destination.writing():
        return asyncio.run(_take(args, client, destination))


async def _take(args: argparse.Namespace, client: AsyncClient, destination: Destination) -> int:
    began = time.monotonic()
    async with client:
        backup = Backup(client, destination)
        manifest = await backup_progress.showing("backing up", backup.transferred, backup.take(args.replace))
    facts = backup_progress.summary(manifest, backup.files, backup.transferred, time.monotonic() - began)
    if args.json:
        print_json(facts)
    else:
        extent = "what is left of all that was" if manifest.lacking else "everything"
        contents = backup_progress.contents(facts)
        say(f"{destination.name} holds {extent} acknowledged before {manifest.began}: {contents}.")
        backup_progress.say_lacking(manifest)
        say(f"Copied {backup_progress.size(facts['copied_bytes'])} in {facts['seconds']:.1f} s.")
    if destination.warning:
        note(f"Warning: {destination.warning}")
    return 1 if manifest.lacking else 0
