"""Recount history under new fraud rules: stage out of sight, preview the change, then switch.

  kestrel replay RULES --from TIME   stage a new epoch, show its preview, and ask before activating it
  kestrel replay --add RULE=FILE     the same, but add a file's values to one list; also --remove and --replace
  kestrel replay --definition V      the same, but change only the version of the counting definition
  kestrel replay list                every epoch
  kestrel replay show [N]            one epoch, with its rules and preview (N: the unfinished one, or else the newest)
  kestrel replay watch|resume [N]    follow an epoch through staging, the question and the switch
  kestrel replay activate|pause|cancel [N]
  kestrel replay accept N            let invoices bill the events that epoch N's custom rules could not judge
  kestrel replay rollback [N]        give each minute the rules that it had after epoch N (default: the last but one)

RULES is a JSON or TOML file with the whole rule set; only {} lifts them all. Without RULES, each minute since --from
keeps its own rules, but for the change. Ctrl-C stops watching, not the replay.

Sums and views are declared with `kestrel measure`, whose flags also work here, beside a change of rules.

example:
  echo '{"block_publishers": ["p7"], "max_clicks_per_user": 5}' > rules.json
  kestrel replay --add block_ips=bots.txt --yes --dir data
  kestrel replay rules.json --from 30d --note 'click farm on p7' --dir data
"""

import argparse
from pathlib import Path
from typing import Any

import msgspec

from kestrel.cli import epochs as shared
from kestrel.cli import options
from kestrel.cli.epochs import (
    Epoch,
    Lists,
    act,
    all_epochs,
    create,
    finish,
    follow_to_end,
    get_epoch,
    get_preview,
    print_preview,
)
from kestrel.cli.listfile import as_sent, read_edits
from kestrel.cli.output import note, print_json, print_table, say
from kestrel.cli.rulesfile import read_rules
from kestrel.client import Client
from kestrel.errors import Conflict, Expired, Invalid

_LISTED = 1000
ACTIONS = ("list", "show", "watch", "activate", "pause", "resume", "cancel", "accept", "rollback")
EDITS = {
    "add": "add a file's values to a list",
    "remove": "remove a file's values from a list",
    "replace": "make a file's values the whole of one list, and keep the other rules",
}
SHOWN_VALUES = 5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "action", nargs="?", metavar="RULES|ACTION", help=f"a rules file, or one of: {', '.join(ACTIONS)}"
    )
    parser.add_argument(
        "epoch", nargs="?", type=options.positive, metavar="N", help="the epoch that an action is about"
    )
    parser.add_argument(
        "--based-on", type=options.positive, metavar="N", help="refuse unless the rules in force are those of epoch N"
    )
    parser.add_argument("--definition", type=options.positive, metavar="V", help="a version of the counting definition")
    for flag, does in EDITS.items():
        parser.add_argument(f"--{flag}", action="append", default=[], metavar="RULE=FILE", help=does)
    parser.add_argument(
        "--history-only", action="store_true", help="activate a replay even if a newer epoch is in force by then"
    )
    shared.add_arguments(parser)


def run(args: argparse.Namespace) -> int:
    describes = args.start or args.note or args.notice or args.definition or args.based_on
    if args.action in ACTIONS and args.action != "rollback" and describes:
        raise Invalid(
            f"--from, --note, --notice, --definition and --based-on describe a new epoch, so they don't go with "
            f"{args.action}"
        )
    edits = {flag: read_edits(f"--{flag}", given) for flag in EDITS if (given := getattr(args, flag))}
    if edits and args.action is not None:
        raise Invalid(f"--add, --remove and --replace change the lists in force, so they don't go with {args.action}")
    if args.action in ACTIONS and (args.sum or args.view):
        raise Invalid(f"--sum and --view describe a new epoch, so they don't go with {args.action}")
    if args.action is None and not (args.definition or edits or args.sum or args.view):
        raise Invalid(f"give a rules file, --add, --sum, --view, --definition, or one of: {', '.join(ACTIONS)}")
    if args.action == "accept" and args.epoch is None:
        raise Invalid("accept needs the number of the epoch, which `kestrel status` gives")
    is_file = args.action not in (*ACTIONS, None)
    if is_file and not Path(args.action).exists():
        raise Invalid(f"{args.action} is neither a rules file nor one of: {', '.join(ACTIONS)}")
    order = read_rules(args.action) if is_file else None
    with Client(options.access(args)) as client:
        if args.action == "list":
            _print_list(all_epochs(client), args.json)
            return 0
        if order is not None:
            number = _create(client, args, _from_file(client, order))
        elif args.action is None:
            sent = {flag: {rule: as_sent(rule, lists[rule]) for rule in lists} for flag, lists in edits.items()}
            number = _create(client, args, sent, edits.get("remove", {}))
        elif args.action == "rollback":
            number = _create(client, args, _rollback(all_epochs(client), args.epoch))
        else:
            acting = args.action not in ("show", "watch")
            number = args.epoch or _current(all_epochs(client), acting)
            if acting:
                act(client, number, args.action, args.history_only)
        try:
            epoch = get_epoch(client, number, whole=args.action == "show")
        except Expired:
            if args.action != "accept":
                raise
            epoch = {"epoch": number, "state": "expired", "waiting": None}
        if args.action == "show":
            epoch = _show(client, epoch, args.json)
        elif args.action not in ("pause", "cancel", "accept") and not args.no_wait:
            epoch = follow_to_end(client, epoch, args)
    return finish(epoch, args, is_new=args.action not in ACTIONS)


def _create(client: Client, args: argparse.Namespace, body: dict[str, Any], removed: Lists | None = None) -> int:
    """A replay of history is activated only after its preview has been shown, unless nobody waits for that."""
    given = {key: value for key in ("definition", "based_on") if (value := getattr(args, key)) is not None}
    activate = args.yes and (args.no_wait or not (args.start or "undo" in body))
    return create(client, args, body | given | {"activate": activate}, removed)


def _current(epochs: list[Epoch], acting: bool) -> int:
    """A block that was ordered beside a staged replay is newer, but nothing is left to decide about it."""
    unfinished = [epoch for epoch in epochs if epoch["state"] not in ("active", "cancelled")]
    undecided = [epoch for epoch in unfinished if not epoch["activated"]]
    if acting and len(undecided) > 1:
        numbers = ", ".join(str(epoch["epoch"]) for epoch in undecided)
        raise Invalid(f"the epochs {numbers} all wait for a decision; give the number of one")
    return int((undecided or unfinished or epochs)[-1]["epoch"])


def _rollback(epochs: list[Epoch], number: int | None) -> dict[str, Any]:
    used = [epoch["epoch"] for epoch in epochs if epoch["activated"]]
    if number is None:
        if len(used) < 2:
            raise Conflict("the rules have never changed, so there is nothing to roll back")
        number = used[-2]
    if number not in used:
        raise Invalid(f"epoch {number} was never active, or has expired; see `kestrel replay list`")
    if number == used[-1]:
        raise Conflict(f"the rules of epoch {number} are the current ones; name the epoch to go back to")
    return {"undo": used[used.index(number) + 1], "based_on": used[-1], "note": f"rollback to epoch {number}"}


def _from_file(client: Client, order: dict[str, Any]) -> dict[str, Any]:
    """Says what the file leaves out, and makes sure that this still holds when the order is taken."""
    in_force = next(epoch for epoch in reversed(all_epochs(client)) if epoch["activated"])
    for rule, value in (in_force["rules"] or get_epoch(client, in_force["epoch"], whole=True)["rules"] or {}).items():
        new = order["rules"].get(rule)
        if isinstance(value, list | dict) and (gone := sorted(set(value) - set(new or ()))):
            more = f" and {len(gone) - SHOWN_VALUES:,} more" if len(gone) > SHOWN_VALUES else ""
            note(f"Lifted from {rule} of epoch {in_force['epoch']}: {', '.join(map(repr, gone[:SHOWN_VALUES]))}{more}.")
        elif value and new is None:
            note(f"Lifted from epoch {in_force['epoch']}: {rule}.")
    return {"based_on": in_force["epoch"]} | order


def _show(client: Client, epoch: Epoch, as_json: bool) -> Epoch:
    preview = get_preview(client, epoch)
    if not as_json:
        say(f"note:        {epoch['note']}")
        say(f"notice:      {epoch['notice']}")
        for title, key in ("ordered by: ", "by"), ("activator:  ", "activated_by"):
            if author := epoch.get(key):
                say(f"{title} {_author(author)}")
        _print_rules(epoch["rules"])
        if epoch["edits_history"]:
            say("             (in new windows; each replayed minute has its own rules, with the same change)")
        say(f"definition:  {epoch['definition']}")
        for name, field in epoch.get("sums", {}).items():
            say(f"sum:         {name}={field}")
        for name, fields in epoch.get("views", {}).items():
            say(f"view:        {name}={','.join(fields)}")
        say(f"replay from: {epoch['replay_from'] or 'open windows only'}")
        say(f"governs:     {epoch['from'] or '-'} to {epoch['until'] or '-'}")
        say(f"events:      {epoch['events_done']:,} of {epoch['events_total']:,}")
        if preview:
            print_preview(preview, epoch)
    return {**epoch, "preview": preview}


def _author(author: dict[str, str] | None) -> str:
    return "-" if author is None else f"{author['name']} (token {author['id']})" if author["name"] else author["id"]


def _print_rules(rules: dict[str, Any] | None) -> None:
    """A list that is too long to read is left out whole, so that no one copies a part of it for all of it."""
    long = {name: len(rule) for name, rule in (rules or {}).items() if isinstance(rule, list) and len(rule) > _LISTED}
    shown = rules and {name: f"{long[name]:,} values" if name in long else rule for name, rule in rules.items()}
    say(f"rules:       {msgspec.json.format(msgspec.json.encode(shown), indent=0).decode()}")
    if long:
        note("With --json, every value is listed.")


def _print_list(epochs: list[Epoch], as_json: bool) -> None:
    if as_json:
        print_json({"epochs": epochs})
        return
    print_table(
        (">epoch", "state", "replay from", ">events done", ">of", "by", "note"),
        (
            (
                each["epoch"],
                each["state"],
                each["replay_from"] or "-",
                each["events_done"],
                each["events_total"],
                _author(each.get("by")),
                each["note"],
            )
            for each in epochs
        ),
    )
