"""Restore a backup onto a new cluster, of any size. Run it again to go on after an interruption.

Until it ends, the cluster takes no events and gives no counts. --check names the settings that the cluster needs.

example:
  kestrel restore /mnt/backups/kestrel --check
  kestrel up --dir new --nodes 5 --partitions 6 --restoring
  kestrel restore /mnt/backups/kestrel --dir new
"""

import argparse
import asyncio
import json
import time

from kestrel.backup.put_back import Restoration
from kestrel.backup.wire import counting_of, flags_of
from kestrel.cli import backup_progress
from kestrel.cli.output import note, print_json, say
from kestrel.errors import Damaged, NotFound

MOST_UPDATES = 100


def add_arguments(parser: argparse.ArgumentParser) -> None:
    backup_progress.add_arguments(parser)
    parser.add_argument("--check", action="store_true", help="only verify the backup's checksums; needs no cluster")
    parser.add_argument(
        "--keep-tokens",
        action="store_true",
        help="keep the old cluster's tokens even if its metadata is lost; those revoked since the backup work again",
    )


def run(args: argparse.Namespace) -> int:
    began = time.monotonic()
    restoration, outcome = _restore_latest(args)
    manifest = restoration.manifest
    facts = backup_progress.summary(manifest, restoration.files, restoration.transferred, time.monotonic() - began)
    if restoration.ended_tokens:
        note("The old cluster's later revocations are unknown, so its tokens have ended. Issue new ones now.")
    if args.json:
        print_json({"outcome": outcome, **facts, "flags": flags_of(manifest.settings)})
        return 0
    say(f"The backup of {manifest.began} is {outcome}: {backup_progress.contents(facts)}.")
    backup_progress.say_lacking(manifest)
    if restoration.rebuilt_orders:
        say("It was taken while the metadata store was lost: epochs come from its timelines, and revocations are gone.")
    if args.check:
        say(f"Restore it onto a new `kestrel up` that was started with --restoring {flags_of(manifest.settings)}")
        say("Or give each `kestrel machine` only --restoring, and this table in its file:")
        say("[counting]")
        for key, value in counting_of(manifest.settings).items():
            say(f"{key} = {json.dumps(value)}")
    else:
        say("Events sent after that time may be missing. Sending them again is safe.")
        say("So are later rules, rates, invoices, settings, tokens and revocations: see docs/runbook.md to redo them.")
    return 0


def _restore_latest(args: argparse.Namespace) -> tuple[Restoration, str]:
    """With keys that can't write, it can't keep an update from deleting its files. It then goes on with that update."""
    overtaken: tuple[str, ...] = ()
    while True:
        source = backup_progress.destination_of(args)
        with source.reading():
            backup, manifest = source.read()
            try:
                restoration = Restoration(source)
                return restoration, asyncio.run(_restore(args, restoration, overtaken))
            except (NotFound, Damaged):
                latest, update = backup_progress.destination_of(args).read()
                if latest == backup or update.cluster != manifest.cluster or len(overtaken) >= MOST_UPDATES:
                    raise
        note(f"{source.name} was updated meanwhile, so this goes on with the backup of {update.began}.")
        overtaken += (backup,)


async def _restore(args: argparse.Namespace, restoration: Restoration, overtaken: tuple[str, ...]) -> str:
    if args.check:
        await backup_progress.showing("checking", restoration.transferred, restoration.check())
        return "intact"
    async with backup_progress.connect(args) as client:
        work = restoration.run(client, args.keep_tokens, overtaken)
        restored = await backup_progress.showing("restoring", restoration.transferred, work)
    return "restored" if restored else "already restored"
