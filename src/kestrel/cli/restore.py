"""Restore a backup onto a new cluster, of any size. Run it again to go on after an interruption.

Until it ends, the cluster takes no events and gives no counts. --check names the settings that the cluster needs.
Afterwards it issues no invoice, and takes few old tokens, until you run `kestrel cluster confirm`.

example:
  kestrel restore /mnt/backups/kestrel --check
  kestrel up --dir new --nodes 5 --partitions 6 --restoring
  kestrel restore /mnt/backups/kestrel --dir new --keep-tokens
  kestrel cluster confirm --dir new
"""

import argparse
import asyncio
import json
import time
from collections.abc import Iterator

from msgspec.structs import asdict

from kestrel.backup.put_back import Restoration
from kestrel.backup.wire import Begun, counting_of, flags_of
from kestrel.cli import admin_token, backup_progress
from kestrel.cli.options import command
from kestrel.cli.output import note, print_json, say
from kestrel.errors import Damaged, NotFound

MOST_UPDATES = 100
_CHOOSE = """\
kestrel restore: say what becomes of the old cluster's tokens. Nothing has been changed.
  --keep-tokens  They go on working if this cluster has the old secret, so ad servers need no change.
                 A token that was revoked after the backup works again, unless etcd or the bucket has that revocation.
  --end-tokens   They all end, the ad servers' too, and you issue new ones. This can't be undone.
                 Choose it if a token may have leaked."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    backup_progress.add_arguments(parser)
    parser.add_argument("--check", action="store_true", help="only verify the backup's checksums; needs no cluster")
    parser.add_argument(
        "--add-type", action="append", default=[], metavar="NAME", help="a type of event that is newer than the backup"
    )
    add = parser.add_mutually_exclusive_group().add_argument
    add("--keep-tokens", action="store_true", help="old tokens go on working, except those known to be revoked")
    add("--end-tokens", action="store_true", help="all old tokens end, the ad servers' too; give this or --keep-tokens")


def run(args: argparse.Namespace) -> int:
    if not (args.check or args.keep_tokens or args.end_tokens):
        for line in _CHOOSE.splitlines():
            note(line)
        return 2
    began = time.monotonic()
    restoration, begun = _restore_latest(args)
    outcome = "intact" if begun is None else "already restored" if begun.done else "restored"
    manifest = restoration.manifest
    facts = backup_progress.summary(manifest, restoration.files, restoration.transferred, time.monotonic() - began)
    if begun:
        others = "done", "types", "notes", "unconfirmed"
        facts["tokens"] = {key: value for key, value in asdict(begun).items() if key not in others}
        facts |= {"notes": begun.notes, "unconfirmed": begun.unconfirmed}
        for line in _about_tokens(begun, manifest.cluster):
            note(line)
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
    elif begun and begun.unconfirmed:
        say("Events sent after that time may be missing. Sending them again is safe.")
        for line in begun.notes:
            say(line)
        say("Until the restore is confirmed, no invoice is issued, and old tokens work only for ingest and pacing.")
        say(f"Once the senders have caught up, and all orders are back, run `{command(args, 'cluster', 'confirm')}`.")
    return 0


def _about_tokens(begun: Begun, source: str) -> Iterator[str]:
    if begun.ended_tokens:
        yield "The old cluster's tokens have ended. Issue new ones, first for the ad servers."
        yield (
            f"`kestrel cluster admin-token` now needs this cluster's id. Pass --cluster {begun.cluster}, or put the id "
            f"in a file named {admin_token.CLUSTER_FILE} beside the secret, as `kestrel up` does."
        )
    else:
        if source in begun.revocations_read:
            yield "Tokens were kept. The later revocations were read from the old cluster's metadata, and applied."
        elif begun.revocations_recorded:
            yield "Tokens were kept. Later revocations were read from the bucket. Check that the latest ones are there."
        for cluster in begun.revocations_unread:
            if cluster == source and begun.revocations_recorded:
                continue
            whose = "the old cluster" if cluster == source else f"cluster {cluster}, an earlier restore,"
            yield f"Tokens were kept, but the later revocations of {whose} could not be read. Repeat any that it had."
    for secret in begun.retired_secrets:
        yield (
            f"Warning: this cluster accepts the secret {secret}, which the old one had retired after the backup. "
            "Retire it here too, as under 'Rotating the secret' in docs/deploy.md."
        )


def _restore_latest(args: argparse.Namespace) -> tuple[Restoration, Begun | None]:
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


async def _restore(args: argparse.Namespace, restoration: Restoration, overtaken: tuple[str, ...]) -> Begun | None:
    if args.check:
        await backup_progress.showing("checking", restoration.transferred, restoration.check())
        return None
    async with backup_progress.connect(args) as client:
        work = restoration.run(client, keep_tokens=args.keep_tokens, overtaken=overtaken, add_types=args.add_type)
        return await backup_progress.showing("restoring", restoration.transferred, work)
