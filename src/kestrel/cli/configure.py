"""`kestrel cluster set`."""

import argparse
import sys

import msgspec

from kestrel.cli.output import say
from kestrel.client import Client
from kestrel.configure.wire import SEARCH_S, Loss, NewSettings, Outcome
from kestrel.errors import Conflict, Invalid, Outdated, Unavailable
from kestrel.times import parse_duration
from kestrel.words import plural

_NAMED = 20


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--retention", metavar="TIME", help="how long events are kept; a cut deletes the older ones at once")
    add("--counts-retention", metavar="TIME", help="how long counts, sums and views are kept; at first, as events are")
    add("--lateness", metavar="TIME", help="how long a window stays open after its end")
    add("--add-type", action="append", default=[], metavar="NAME", help="take another type of event, for good")
    add("--yes", action="store_true", help="cut retention without being asked")
    add("--accept-loss", action="store_true", help="cut it though raw records that have no invoice expire")


def run(client: Client, args: argparse.Namespace) -> None:
    if {args.retention, args.counts_retention, args.lateness} == {None} and not args.add_type:
        raise Invalid("give --retention, --counts-retention, --lateness or --add-type")

    def post(version: int | None = None, **flags: bool) -> Outcome:
        order = NewSettings(
            args.lateness, args.retention, add_types=args.add_type, counts_retention=args.counts_retention, **flags
        )
        answer = client.call("POST", "/v1/settings", order, silence=SEARCH_S + 60, version=version)
        return msgspec.convert(answer, Outcome)

    preview = post(dry_run=True)
    if preview.loss:
        _confirm(preview, preview.loss, args)
    try:
        outcome = post(preview.version, cut=preview.loss is not None, accept_loss=args.accept_loss)
    except Outdated:
        now = post(dry_run=True).before
        raise Conflict(
            f"the settings were changed meanwhile, to a retention of {now.retention} and a lateness of "
            f"{now.lateness}; run this again if it is still meant"
        ) from None
    before, after = preview.before, outcome.after
    say(f"Retention is {after.retention}, and lateness {after.lateness}. History begins at {outcome.floor}.")
    if after.counts_retention:
        say(f"Counts, sums and the keys of views are kept for {after.counts_retention}.")
        say(f"Raw events begin at {outcome.raw_floor}.")
    if args.retention and parse_duration(after.retention) <= parse_duration("31d"):
        say("Raw events expire before their month has ended, so an invoice for a whole month can't be verified.")
    if parse_duration(after.lateness) > parse_duration(before.lateness):
        say("No window reopens, so none closes until the new lateness has caught up.")
    if args.add_type:
        say(f"The types of event are {', '.join(outcome.types)}.")
    if outcome.held_back:
        say(f"Still to expire: partition {', '.join(map(str, outcome.held_back))}. `kestrel status` says what waits.")
    if outcome.unreached:
        raise Unavailable(
            f"{', '.join(outcome.unreached)} did not answer, and may refuse events of the new types. "
            "Bring back, stop or remove those gateways, and repeat this command before you send such events"
        )


def _confirm(preview: Outcome, loss: Loss, args: argparse.Namespace) -> None:
    before, after = preview.before, preview.after
    cuts = {"retention": (before.retention, after.retention)}
    if after.counts_retention:
        cuts["the retention of counts"] = before.counts_retention or before.retention, after.counts_retention
    for name, (old, new) in cuts.items():
        if parse_duration(new) < parse_duration(old):
            say(f"Cutting {name} from {old} to {new} can't be undone.")
    say(f"This deletes {preview.expiring}. Invoices stay.")
    size = f"{loss.bytes / 1e9:,.3f} GB in each copy"
    say(f"That frees up to {plural(loss.files, 'file')} with {plural(loss.events, 'event')}, {size}.")
    if loss.unbilled:
        names = ", ".join(loss.unbilled[:_NAMED]) + (", …" if len(loss.unbilled) > _NAMED else "")
        say(f"It expires traffic that has rates and no invoice, of {plural(len(loss.unbilled), 'advertiser')}: {names}")
        say("Its counts will be kept and can be invoiced, but without raw records no such invoice can be verified.")
        if not args.accept_loss:
            raise Conflict("nothing was changed; invoice that traffic first, or give its records up with --accept-loss")
    if args.yes:
        return
    if not sys.stdin.isatty():
        raise Invalid("nothing was changed, since there is no terminal to ask at; add --yes to cut retention")
    say("Delete them? [y/N]")
    if sys.stdin.readline().strip().lower() not in ("y", "yes"):
        raise Conflict("nothing was changed")
