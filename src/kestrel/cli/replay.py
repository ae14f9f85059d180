"""Recount history under new fraud rules: stage out of sight, preview the change, then switch.

  kestrel replay RULES --from TIME   stage a new epoch, show its preview, and ask before activating it
  kestrel replay --add RULE=FILE     the same, but add a file's values to one list; also --remove and --replace
  kestrel replay --definition V      the same, but change only the version of the counting definition
  kestrel replay --sum TYPE=FIELD    the same, but also add up a field, as in impression=price; TYPE= ends that
  kestrel replay --view NAME=FIELDS  the same, but also count by fields, as in geo=country,device; NAME= ends that
  kestrel replay list                every epoch
  kestrel replay show [N]            one epoch, with its rules and preview (N: the unfinished one, or else the newest)
  kestrel replay watch|resume [N]    follow an epoch through staging, the question and the switch
  kestrel replay activate|pause|cancel [N]
  kestrel replay accept N            let invoices bill the events that epoch N's custom rules could not judge
  kestrel replay rollback [N]        give each minute the rules that it had after epoch N (default: the last but one)

RULES is a JSON or TOML file with the whole rule set; only {} lifts them all. Without RULES, each minute since --from
keeps its own rules, but for the change. Ctrl-C stops watching, not the replay.

example:
  echo '{"block_publishers": ["p7"], "max_clicks_per_user": 5}' > rules.json
  kestrel replay --add block_ips=bots.txt --yes --dir data
  kestrel replay rules.json --from 30d --note 'click farm on p7' --dir data
"""

import argparse
import sys
import time
from collections.abc import Collection
from pathlib import Path
from typing import Any

import msgspec

from kestrel.cli import options
from kestrel.cli.listfile import as_sent, read_edits
from kestrel.cli.output import note, plural, print_json, print_table, say
from kestrel.cli.progress import Progress
from kestrel.cli.rulesfile import read_rules
from kestrel.cli.types import added_types, describe_types, events_of
from kestrel.client import Client
from kestrel.errors import Conflict, Expired, Invalid, KestrelError
from kestrel.times import format_minute

_LISTED = 1000
ACTIONS = ("list", "show", "watch", "activate", "pause", "resume", "cancel", "accept", "rollback")
EDITS = {
    "add": "add a file's values to a list",
    "remove": "remove a file's values from a list",
    "replace": "make a file's values the whole of one list, and keep the other rules",
}
CATCHES = {
    "history": "the replayed events",
    "current": "current traffic, under this epoch",
    "in_force": "current traffic, as it is counted now",
}
NOT_REMOVED = {"unlisted": "removed nothing: it is not in", "covered": "stays blocked by a wider value in"}
ORDER_S = 300.0
SHOWN_VALUES = 5
POLL_S = 0.5
PREVIEW_S = 600.0

Epoch = dict[str, Any]
Lists = dict[str, list[str]]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "action", nargs="?", metavar="RULES|ACTION", help=f"a rules file, or one of: {', '.join(ACTIONS)}"
    )
    parser.add_argument(
        "epoch", nargs="?", type=options.positive, metavar="N", help="the epoch that an action is about"
    )
    parser.add_argument(
        "--from", dest="start", metavar="TIME", help=f"{options.TIME_HELP} (default: open windows only)"
    )
    parser.add_argument("--note", help="why the rules change; only admins see it")
    parser.add_argument("--notice", help="shown to the advertisers whose counts the replay changes")
    parser.add_argument(
        "--based-on", type=options.positive, metavar="N", help="refuse unless the rules in force are those of epoch N"
    )
    parser.add_argument("--definition", type=options.positive, metavar="V", help="a version of the counting definition")
    for flag, does in EDITS.items():
        parser.add_argument(f"--{flag}", action="append", default=[], metavar="RULE=FILE", help=does)
    parser.add_argument("--sum", action="append", default=[], metavar="TYPE=FIELD", help="add up a field of a type")
    parser.add_argument("--view", action="append", default=[], metavar="NAME=FIELDS", help="count by up to 3 fields")
    parser.add_argument(
        "--history-only", action="store_true", help="activate a replay even if a newer epoch is in force by then"
    )
    parser.add_argument("-y", "--yes", action="store_true", help="activate without asking")
    parser.add_argument("--no-wait", action="store_true", help="return at once, and leave the work to the cluster")
    options.add_cluster(parser)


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
            _print_list(_epochs(client), args.json)
            return 0
        if order is not None:
            number = _create(client, args, _from_file(client, order))
        elif args.action is None:
            sent = {flag: {rule: as_sent(rule, lists[rule]) for rule in lists} for flag, lists in edits.items()}
            number = _create(client, args, sent, edits.get("remove", {}))
        elif args.action == "rollback":
            number = _create(client, args, _rollback(_epochs(client), args.epoch))
        else:
            acting = args.action not in ("show", "watch")
            number = args.epoch or _current(_epochs(client), acting)
            if acting:
                _act(client, number, args.action, args)
        try:
            epoch = _get(client, number, whole=args.action == "show")
        except Expired:
            if args.action != "accept":
                raise
            epoch = {"epoch": number, "state": "expired", "waiting": None}
        if args.action == "show":
            epoch = _show(client, epoch, args.json)
        elif args.action not in ("pause", "cancel", "accept") and not args.no_wait:
            epoch = _see_through(client, epoch, args)
    if args.json:
        print_json(epoch)
    else:
        say(_standing(epoch, args))
    return 1 if epoch["state"] == "failed" or (epoch["state"] == "cancelled" and args.action not in ACTIONS) else 0


def _epochs(client: Client) -> list[Epoch]:
    return sorted(client.call("GET", "/v1/epochs")["epochs"], key=lambda epoch: epoch["epoch"])


def _current(epochs: list[Epoch], acting: bool) -> int:
    """A block that was ordered beside a staged replay is newer, but nothing is left to decide about it."""
    unfinished = [epoch for epoch in epochs if epoch["state"] not in ("active", "cancelled")]
    undecided = [epoch for epoch in unfinished if not epoch["activated"]]
    if acting and len(undecided) > 1:
        numbers = ", ".join(str(epoch["epoch"]) for epoch in undecided)
        raise Invalid(f"the epochs {numbers} all wait for a decision; give the number of one")
    return int((undecided or unfinished or epochs)[-1]["epoch"])


def _get(client: Client, number: int, whole: bool = False) -> Epoch:
    path = f"/v1/epochs/{number}"
    return dict(client.call("GET", path, query={"lists": "true" if whole else "false"}, silence=ORDER_S))


def _act(client: Client, number: int, action: str, args: argparse.Namespace) -> None:
    body = {"history_only": True} if action == "activate" and args.history_only else None
    client.call("POST", f"/v1/epochs/{number}/{action}", body)


def _create(client: Client, args: argparse.Namespace, body: dict[str, Any], removed: Lists | None = None) -> int:
    given = {"note": args.note, "notice": args.notice, "definition": args.definition, "based_on": args.based_on}
    if args.start:
        given["replay_from"] = format_minute(options.minute_of(args.start, "--from"))
    body |= {key: value for key, value in given.items() if value is not None}
    body |= _measures(args)
    body["activate"] = args.yes and (args.no_wait or not (args.start or "undo" in body))
    answer = client.call("POST", "/v1/epochs", body, repeatable=False, silence=ORDER_S)
    number: int = answer["epoch"]
    if removed and "not_removed" in answer:
        _warn_not_removed(removed, answer["not_removed"])
    reach = (
        f"undoes epoch {body['undo']} and all after it"
        if "undo" in body
        else "applies to open and new windows (no --from)"
    )
    if "replay_from" in body:
        own = "" if "rules" in body or "undo" in body else ", with this change to each minute's own rules"
        reach = f"recounts from {body['replay_from']}{own}"
    note(f"Epoch {number} {reach}.")
    return number


def _measures(args: argparse.Namespace) -> dict[str, Any]:
    body: dict[str, Any] = {}
    for flag, example in ("sum", "impression=price"), ("view", "geo=country,device"):
        for text in getattr(args, flag):
            name, equals, fields = map(str.strip, text.partition("="))
            if not equals:
                raise Invalid(f"--{flag} {text!r} should look like --{flag} {example}")
            value = (fields if flag == "sum" else [*map(str.strip, fields.split(","))]) if fields else None
            if body.setdefault(f"edit_{flag}s", {}).setdefault(name, value) != value:
                raise Invalid(f"--{flag} names {name} twice; keep one")
    return body


def _warn_not_removed(removed: Lists, report: dict[str, Any]) -> None:
    """A name is sent in two spellings if cleaning changes it, and it is enough that one was listed."""
    reasons = {(each["rule"], each["value"]): each["reason"] for each in report["values"]}
    for rule, values in removed.items():
        for value in dict.fromkeys(values):
            if (reason := reasons.get((rule, value))) and all(
                (rule, form) in reasons for form in as_sent(rule, [value])
            ):
                note(f"Warning: {value!r} {NOT_REMOVED[reason]} {rule}.")
    if more := report["total"] - len(report["values"]):
        note(f"Warning: {plural(more, 'more value')} unblocked nothing.")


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
    in_force = next(epoch for epoch in reversed(_epochs(client)) if epoch["activated"])
    for rule, value in (in_force["rules"] or _get(client, in_force["epoch"], whole=True)["rules"] or {}).items():
        new = order["rules"].get(rule)
        if isinstance(value, list | dict) and (gone := sorted(set(value) - set(new or ()))):
            more = f" and {len(gone) - SHOWN_VALUES:,} more" if len(gone) > SHOWN_VALUES else ""
            note(f"Lifted from {rule} of epoch {in_force['epoch']}: {', '.join(map(repr, gone[:SHOWN_VALUES]))}{more}.")
        elif value and new is None:
            note(f"Lifted from epoch {in_force['epoch']}: {rule}.")
    return {"based_on": in_force["epoch"]} | order


def _see_through(client: Client, epoch: Epoch, args: argparse.Namespace) -> Epoch:
    number = epoch["epoch"]
    try:
        if not epoch["activated"]:
            epoch = _watch(client, number, "staging", while_in=("replaying",))
        if epoch["state"] == "staged" and not epoch["activated"]:
            preview = _preview(client, epoch)
            if preview and not args.json:
                _print_preview(preview, epoch)
            if not (args.yes or _confirm(f"Activate epoch {number}? After this it only rolls forward.")):
                return {**epoch, "preview": preview}
            _act(client, number, "activate", args)
            return {**_watch(client, number, "switching", while_in=("replaying", "staged")), "preview": preview}
        if epoch["activated"]:
            epoch = _watch(client, number, "switching", while_in=("replaying", "staged"))
        return epoch
    except (KeyboardInterrupt, KestrelError):
        watch = options.command(args, "replay", "watch", number)
        note(f"Epoch {number} carries on in the cluster. Follow it with: {watch}")
        raise


def _watch(client: Client, number: int, title: str, while_in: Collection[str]) -> Epoch:
    with Progress(title) as progress:
        while (epoch := _get(client, number))["state"] in while_in:
            done, total = epoch["events_done"], epoch["events_total"]
            details = [f"{done:,} of {total:,} events", done < total and progress.rate and f"{progress.rate:,.0f}/s"]
            details.append(epoch["waiting"] or (epoch["switch_after"] and f"switches after {epoch['switch_after']}"))
            progress.show(done, total, ", ".join(str(detail) for detail in details if detail))
            time.sleep(POLL_S)
    return dict(epoch)


def _preview(client: Client, epoch: Epoch) -> dict[str, Any] | None:
    if epoch["state"] != "staged" or epoch["activated"]:
        return None
    return dict(client.call("GET", f"/v1/epochs/{epoch['epoch']}/preview", silence=PREVIEW_S))


def _confirm(question: str) -> bool:
    if not sys.stdin.isatty():
        return False
    print(f"{question} [y/N] ", end="", file=sys.stderr, flush=True)
    return sys.stdin.readline().strip().lower() in ("y", "yes")


def _print_preview(preview: dict[str, Any], epoch: Epoch) -> None:
    if epoch["replay_from"] or preview["advertisers_affected"]:
        _print_changes(preview)
    if not preview["rules"]:
        return
    current = preview["current"]
    *traffic, last = (
        plural(current["impressions"], "impression"),
        plural(current["clicks"], "click"),
        *describe_types(current),
    )
    say(f"What the changed rules catch. Current traffic, since {current['from']}, has {', '.join(traffic)} and {last}.")
    rows = [
        (each["rule"], among, each[key]) for each in preview["rules"] for key, among in CATCHES.items() if each[key]
    ]
    added = added_types(counts for _, _, counts in rows)
    print_table(
        ("rule", "among", ">impressions", ">clicks", *(f">{name}" for name in added)),
        ((rule, among, *events_of(counts, added)) for rule, among, counts in rows),
    )


def _print_changes(preview: dict[str, Any]) -> None:
    total = preview["total"]
    types = "".join(f", {text}" for text in describe_types(total, "+"))
    money = "".join(f", {amount} {currency}" for currency, amount in total["money"].items())
    say(
        f"Preview: {total['impressions']:+,} impressions, {total['clicks']:+,} clicks{types}{money}; "
        f"{plural(preview['advertisers_affected'], 'advertiser')} affected."
    )
    if preview["advertisers"]:
        added = added_types(preview["advertisers"])
        print_table(
            ("advertiser", ">impressions", ">clicks", *(f">{name}" for name in added), ">money"),
            (
                (
                    each["advertiser"],
                    *(f"{events:+,}" for events in events_of(each, added)),
                    f"{each['amount']} {each['currency']}" if each["currency"] else "no rates",
                )
                for each in preview["advertisers"]
            ),
        )


def _show(client: Client, epoch: Epoch, as_json: bool) -> Epoch:
    preview = _preview(client, epoch)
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
            _print_preview(preview, epoch)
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


def _standing(epoch: Epoch, args: argparse.Namespace) -> str:
    number, state = epoch["epoch"], epoch["state"]
    text = f"Epoch {number} is {state}" + (f": {epoch['waiting']}." if epoch["waiting"] else ".")
    if state == "staged" and not epoch["activated"]:
        return f"{text} No answer changes until: {options.command(args, 'replay', 'activate', number)}"
    advice = {"paused": "resume", "replaying": "watch", "staged": "watch"}.get(state)
    return f"{text} Next: {options.command(args, 'replay', advice, number)}" if advice else text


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
