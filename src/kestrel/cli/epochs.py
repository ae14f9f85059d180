"""What `replay` and `measure` share: order an epoch, follow it, show its preview, and ask before activating it."""

import argparse
import sys
import time
from collections.abc import Collection
from typing import Any

from kestrel.cli import options
from kestrel.cli.listfile import as_sent
from kestrel.cli.output import note, print_json, print_table, say
from kestrel.cli.progress import Progress
from kestrel.cli.types import added_types, describe_types, events_of
from kestrel.client import Client
from kestrel.errors import Invalid, KestrelError
from kestrel.times import format_minute
from kestrel.words import plural

CATCHES = {
    "history": "the replayed events",
    "current": "current traffic, under this epoch",
    "in_force": "current traffic, as it is counted now",
}
NOT_REMOVED = {"unlisted": "removed nothing: it is not in", "covered": "stays blocked by a wider value in"}
ORDER_S = 300.0
POLL_S = 0.5
PREVIEW_S = 600.0

Epoch = dict[str, Any]
Lists = dict[str, list[str]]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--from", dest="start", metavar="TIME", help=f"{options.TIME_HELP} (default: open windows only)"
    )
    parser.add_argument("--sum", action="append", default=[], metavar="TYPE=FIELD", help="add up a field of a type")
    parser.add_argument("--view", action="append", default=[], metavar="NAME=FIELDS", help="count by up to 3 fields")
    parser.add_argument("--new-field", action="store_true", help="take a sum although recent events lack its field")
    parser.add_argument("--note", help="why this changes; only admins see it")
    parser.add_argument("--notice", help="shown to the advertisers whose counts it changes")
    parser.add_argument("-y", "--yes", action="store_true", help="activate without asking")
    parser.add_argument("--no-wait", action="store_true", help="return at once, and leave the work to the cluster")
    options.add_cluster(parser)


def all_epochs(client: Client) -> list[Epoch]:
    return sorted(client.call("GET", "/v1/epochs")["epochs"], key=lambda epoch: epoch["epoch"])


def get_epoch(client: Client, number: int, whole: bool = False) -> Epoch:
    path = f"/v1/epochs/{number}"
    return dict(client.call("GET", path, query={"lists": "true" if whole else "false"}, silence=ORDER_S))


def act(client: Client, number: int, action: str, history_only: bool = False) -> None:
    body = {"history_only": True} if action == "activate" and history_only else None
    client.call("POST", f"/v1/epochs/{number}/{action}", body)


def create(client: Client, args: argparse.Namespace, body: dict[str, Any], removed: Lists | None = None) -> int:
    given = {"note": args.note, "notice": args.notice}
    if args.start:
        given["replay_from"] = format_minute(options.minute_of(args.start, "--from"))
    body |= {key: value for key, value in given.items() if value is not None}
    body |= _measures(args)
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
    body: dict[str, Any] = {"new_fields": True} if args.new_field else {}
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


def follow_to_end(client: Client, epoch: Epoch, args: argparse.Namespace) -> Epoch:
    number = epoch["epoch"]
    try:
        if not epoch["activated"]:
            epoch = _watch(client, number, "staging", while_in=("replaying",))
        if epoch["state"] == "staged" and not epoch["activated"]:
            preview = get_preview(client, epoch)
            if preview and not args.json:
                print_preview(preview, epoch)
            if not (args.yes or _confirm(f"Activate epoch {number}? After this it only rolls forward.")):
                return {**epoch, "preview": preview}
            act(client, number, "activate", getattr(args, "history_only", False))
            epoch = {**epoch, "activated": True}
            return {**_watch(client, number, "switching", while_in=("replaying", "staged")), "preview": preview}
        if epoch["activated"]:
            epoch = _watch(client, number, "switching", while_in=("replaying", "staged"))
        return epoch
    except (KeyboardInterrupt, KestrelError):
        watch, cancel = (options.command(args, "replay", action, number) for action in ("watch", "cancel"))
        if epoch["activated"]:
            note(f"Epoch {number} carries on in the cluster. Follow it with: {watch}")
        else:
            note(f"Epoch {number} is not activated, and won't be by itself. Go on with: {watch}{' --yes' * args.yes}")
            note(f"Or drop it with: {cancel}")
        raise


def _watch(client: Client, number: int, title: str, while_in: Collection[str]) -> Epoch:
    with Progress(title) as progress:
        while (epoch := get_epoch(client, number))["state"] in while_in:
            done, total = epoch["events_done"], epoch["events_total"]
            details = [f"{done:,} of {total:,} events", done < total and progress.rate and f"{progress.rate:,.0f}/s"]
            details.append(epoch["waiting"] or (epoch["switch_after"] and f"switches after {epoch['switch_after']}"))
            progress.show(done, total, ", ".join(str(detail) for detail in details if detail))
            time.sleep(POLL_S)
    return dict(epoch)


def get_preview(client: Client, epoch: Epoch) -> dict[str, Any] | None:
    if epoch["state"] != "staged" or epoch["activated"]:
        return None
    return dict(client.call("GET", f"/v1/epochs/{epoch['epoch']}/preview", silence=PREVIEW_S))


def _confirm(question: str) -> bool:
    if not sys.stdin.isatty():
        return False
    print(f"{question} [y/N] ", end="", file=sys.stderr, flush=True)
    return sys.stdin.readline().strip().lower() in ("y", "yes")


def print_preview(preview: dict[str, Any], epoch: Epoch) -> None:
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
    say("These are the catches of whole rules, with the entries that they had before, and not the change.")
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
    if billed := ", ".join(f"{amount} {currency}" for currency, amount in total.get("billed", {}).items()):
        money += f" (billed, after budgets: {billed})"
    say(
        f"Preview: {total['impressions']:+,} impressions, {total['clicks']:+,} clicks{types}{money}; "
        f"{plural(preview['advertisers_affected'], 'advertiser')} affected."
    )
    if preview["advertisers"]:
        added = added_types(preview["advertisers"])
        amounts = {">at cost": "amount", ">billed, after budgets": "billed"} if billed else {">money": "amount"}
        print_table(
            ("advertiser", ">impressions", ">clicks", *(f">{name}" for name in added), *amounts),
            (
                (
                    each["advertiser"],
                    *(f"{events:+,}" for events in events_of(each, added)),
                    *(_money(each, key) for key in amounts.values()),
                )
                for each in preview["advertisers"]
            ),
        )


def _money(change: dict[str, Any], key: str) -> str:
    """An advertiser without budgets is billed the cost."""
    return f"{change.get(key, change['amount'])} {change['currency']}" if change["currency"] else "no rates"


def standing(epoch: Epoch, args: argparse.Namespace) -> str:
    number, state = epoch["epoch"], epoch["state"]
    text = f"Epoch {number} is {state}" + (f": {epoch['waiting']}." if epoch["waiting"] else ".")
    if state == "staged" and not epoch["activated"]:
        return f"{text} No answer changes until: {options.command(args, 'replay', 'activate', number)}"
    advice = {"paused": "resume", "replaying": "watch", "staged": "watch"}.get(state)
    return f"{text} Next: {options.command(args, 'replay', advice, number)}" if advice else text


def finish(epoch: Epoch, args: argparse.Namespace, is_new: bool) -> int:
    """Prints where the epoch stands, and returns the exit status."""
    if args.json:
        print_json(epoch)
    else:
        say(standing(epoch, args))
    return 1 if epoch["state"] == "failed" or (epoch["state"] == "cancelled" and is_new) else 0
