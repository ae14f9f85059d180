"""Change a running cluster. To add nodes, just start them.

examples:
  kestrel cluster drain n3 --wait --dir data
  kestrel cluster remove --machine db7
  kestrel cluster wait
  kestrel cluster confirm
  kestrel cluster spread acme --over 6
  kestrel cluster targets -o /etc/prometheus/kestrel-targets.json
  kestrel cluster retire-secret --yes
  kestrel cluster set --retention 60d --lateness 5m
  export KESTREL_TOKEN=$(kestrel cluster admin-token /etc/kestrel/secret)
"""

import argparse
import sys
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from kestrel import levels
from kestrel.cli import admin_token, configure, options
from kestrel.cli.output import note, say, whole_file
from kestrel.client import Client
from kestrel.client.transport import segment
from kestrel.cluster.secret_files import read_secret
from kestrel.control.status import WRITTEN_OFF, Status
from kestrel.errors import Conflict, Invalid, NotFound, Overloaded, Unavailable
from kestrel.keyring import fingerprint
from kestrel.timeline.stripes import MOST_STRIPES, home_of
from kestrel.times import parse_duration
from kestrel.words import plural

_POLL_S = 0.5
_ACCEPT_S = 100.0
_JOINING_S = 30.0
"""A drain that lacks a machine waits so long for one that has just been started."""
_SPREAD_MS = 60_000
_ABSENT = ("down", "starting", "unknown")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    drain = actions.add_parser("drain", help="move every replica and file off nodes, which keep serving meanwhile")
    drain.add_argument("--wait", action="store_true", help="return once they hold nothing")
    drain.add_argument("--yes", action="store_true", help="at a terminal, don't ask before a drain that can't finish")
    undrain = actions.add_parser("undrain", help="let nodes hold data again")
    remove = actions.add_parser("remove", help="forget drained or dead nodes; a dead one's copies are rebuilt at once")
    for action in drain, undrain, remove:
        action.add_argument("nodes", nargs="*", metavar="NODE")
        action.add_argument("--machine", action="append", default=[], metavar="NAME", help="all of a machine's nodes")
    wait = actions.add_parser("wait", help="wait until the cluster can lose a machine, as between two restarts")
    wait.add_argument("--secret", type=Path, metavar="FILE", help="and until every node accepts the secret in it")
    finish = actions.add_parser("finish-upgrade", help="turn the new release's features on; no node can go back after")
    finish.add_argument("--timeout", default="1m", metavar="TIME", help="give up waiting for the nodes (default 1m)")
    spread = actions.add_parser("spread", help="keep an advertiser's partition on several logs, as before a peak")
    spread.add_argument("advertiser")
    spread.add_argument("--over", required=True, metavar="N", help=f"1 to {MOST_STRIPES} logs, or auto")
    spread.add_argument("--timeout", default="10m", metavar="TIME", help="give up waiting (default 10m)")
    options.add_output(actions.add_parser("targets", help="list the nodes for Prometheus's file_sd_configs"))
    retire = actions.add_parser("retire-secret", help="end a rotation: keep only the secret that signed your token")
    retire.add_argument("--yes", action="store_true", help="confirm that the old secret's tokens and receipts end")
    for action in drain, wait:
        action.add_argument("--timeout", default="24h", metavar="TIME", help="give up waiting (default 24h)")
    trust = actions.add_parser("trust-disks", help="let a waiting partition go on with the replicas that are left")
    trust.add_argument("partitions", nargs="*", type=int, metavar="PARTITION")
    trust.add_argument("--all", action="store_true", help="every partition that is unavailable")
    trust.add_argument("--accept-loss", action="store_true", help="confirm that saved events may be lost")
    trust.add_argument("--timeout", default="1m", metavar="TIME", help="give up waiting for a leader (default 1m)")
    accept = actions.add_parser("accept-loss", help="stop waiting for files of which no copy is left")
    accept.add_argument("files", nargs="+", metavar="FILE", help="as `kestrel status` names it")
    confirm = actions.add_parser("confirm", help="after a restore or a loss: all is back, so invoices may be issued")
    confirm.add_argument("--timeout", default="24h", metavar="TIME", help="give up waiting for replays (default 24h)")
    withdrawn = "lost invoices that you have taken back from their advertisers, or `all`"
    confirm.add_argument("--withdrawn", nargs="+", default=[], metavar="INVOICE", help=withdrawn)
    complete = "all lost events have been sent again, so their minutes are no longer incomplete"
    confirm.add_argument("--complete", action="store_true", help=complete)
    configure.add_arguments(actions.add_parser("set", help="change retention or lateness; a cut can't be undone"))
    for action in actions.choices.values():
        options.add_cluster(action, json=False)
    first = actions.add_parser("admin-token", help="print an admin token, made from the cluster's secret")
    admin_token.add_arguments(first)


def run(args: argparse.Namespace) -> int:
    if args.action == "admin-token":
        return admin_token.run(args)
    if args.action == "wait":
        _wait(args)
        return 0
    actions = {
        "drain": _drain,
        "undrain": _undrain,
        "remove": _remove,
        "targets": _targets,
        "trust-disks": _trust_disks,
        "accept-loss": _accept_loss,
        "confirm": _confirm,
        "retire-secret": _retire_secret,
        "finish-upgrade": _finish_upgrade,
        "spread": _spread,
        "set": configure.run,
    }
    with Client(options.access(args)) as client:
        actions[args.action](client, args)
    return 0


def _drain(client: Client, args: argparse.Namespace) -> None:
    timeout_ms = parse_duration(args.timeout, "--timeout")
    names = _chosen(client, args)
    _warn_of_obstacles(client, names, args.yes)
    for name in names:
        client.call("POST", f"/v1/nodes/{segment(name)}/drain")
    say(f"Draining {', '.join(names)}.")
    if args.wait:
        hopeful_at = time.monotonic()

        def obstacle() -> str:
            nonlocal hopeful_at
            status = _whole_status(client)
            states = {node.name: node.state for node in status.nodes}
            if removed := [name for name in names if name not in states]:
                raise NotFound(f"node {removed[0]} was removed before it was seen drained; look at `kestrel status`")
            left = [f"{name} is {states[name]}" for name in names if states[name] not in ("drained", "stopped")]
            causes = [problem.what for problem in status.problems if problem.subject == "cluster"]
            obstacles = _drain_obstacles(client, names) if left and not causes else []
            # An absent node may bring the machine or the room that is lacking. Otherwise waiting changes nothing.
            if not obstacles or any(state in _ABSENT for state in states.values()):
                hopeful_at = time.monotonic()
            elif time.monotonic() >= hopeful_at + _JOINING_S:
                raise Conflict(
                    f"this drain can't finish: {'; '.join(obstacles)}. It stays ordered, and leaders move away. "
                    "Add a machine and run this again, or call it off with `kestrel cluster undrain`"
                )
            return "; ".join(left + causes + obstacles) if left else ""

        _poll(obstacle, timeout_ms)
        say(f"Drained. Stop them, then run `{options.command(args, 'cluster', 'remove', *names)}`.")


def _drain_obstacles(client: Client, names: list[str]) -> list[str]:
    return [*client.call("POST", "/v1/drain-check", {"nodes": names})["obstacles"]]


def _warn_of_obstacles(client: Client, names: list[str], yes: bool) -> None:
    """Such a drain still moves the leaders away, so a script's goes ahead."""
    if obstacles := _drain_obstacles(client, names):
        note(f"Warning: this drain can't finish as things stand: {'; '.join(obstacles)}.")
        if sys.stdin.isatty() and not yes and input("Drain anyway? [y/N] ").strip().lower() not in ("y", "yes"):
            raise Invalid("nothing was drained")


def _undrain(client: Client, args: argparse.Namespace) -> None:
    for name in _chosen(client, args):
        client.call("POST", f"/v1/nodes/{segment(name)}/undrain")
        say(f"{name} may hold data again.")


def _remove(client: Client, args: argparse.Namespace) -> None:
    for name in _chosen(client, args):
        try:
            client.call("DELETE", f"/v1/nodes/{segment(name)}")
        except NotFound:  # The answer to a first attempt may have been lost.
            if name in [node.name for node in _status(client).nodes]:
                raise
        say(f"Removed {name}. If it is started again, it joins again.")


def _targets(client: Client, args: argparse.Namespace) -> None:
    status = _whole_status(client)
    urls = [urlsplit(node.url) for node in status.nodes if node.state != "stopped"]
    groups = [{"targets": [url.netloc], "labels": {"__scheme__": url.scheme}} for url in sorted(urls)]
    with whole_file(args.output, 0o666) as file:  # Prometheus reads it as another user.
        file.write(msgspec.json.format(msgspec.json.encode(groups)) + b"\n")


def _wait(args: argparse.Namespace) -> None:
    began = time.monotonic()
    secret = fingerprint(read_secret(args.secret)) if args.secret else ""

    def obstacle() -> str:
        # `kestrel up` names its gateways only once they run.
        with Client(options.access(args), timeout=_POLL_S) as client:
            waited_ms = 1000 * (time.monotonic() - began)
            status = _status(client)
            lacking = [f"node {name} lacks that secret" for name in status.lacking_secret(secret) if secret]
            census = partial(client.call, "POST", "/v1/census", {"waited_ms": int(waited_ms)})
            return _unsettled(status, waited_ms) or _first(lacking or census()["obstacles"])

    _poll(obstacle, parse_duration(args.timeout, "--timeout"))
    say("Every partition has all its copies.")


def _unsettled(status: Status, waited_ms: float) -> str:
    if grave := [problem for problem in status.problems if problem.severity == "critical"]:
        return f"{grave[0].subject}: {grave[0].what}"
    if status.state == "forming":
        return "the cluster is forming"
    if not _is_whole(status):
        return "the coordinator can't be reached"
    return _first(
        [f"partition {each.partition} is {each.state}" for each in status.partitions if each.state != "healthy"]
        or [f"node {node.name} is {node.state}" for node in status.nodes if node.state in _ABSENT]
        or [
            f"node {node.name} has not reported since this began"
            for node in status.nodes
            if node.state not in WRITTEN_OFF and (node.silent_ms is None or node.silent_ms >= waited_ms)
        ]
    )


def _first(obstacles: Sequence[str]) -> str:
    return "".join(obstacles[:1]) + (f" (and {len(obstacles) - 1} more)" if len(obstacles) > 1 else "")


def _trust_disks(client: Client, args: argparse.Namespace) -> None:
    if args.all == bool(args.partitions):
        raise Invalid("give either the partitions' numbers or --all")
    if not args.accept_loss:
        raise Invalid(
            "events that only the missing replicas hold would be lost for good. "
            "Bring a replica back if you can; otherwise add --accept-loss"
        )
    timeout_ms = parse_duration(args.timeout, "--timeout")

    def unheard() -> str:
        logs = [number for number, each in _status(client).logs().items() if each.state == "unknown"]
        homes = [home for home in map(home_of, logs) if args.all or home in args.partitions]
        return _first([f"the coordinator has yet to hear from partition {home}" for home in homes])

    _poll(unheard, timeout_ms)  # An order that left one of a partition's logs out would not bring it back.
    unavailable = [number for number, each in _status(client).logs().items() if each.state == "unavailable"]
    if args.all and not unavailable:
        raise Conflict("no partition is unavailable, so there is no need to risk any events")
    named, stopped = args.partitions, [log for log in unavailable if args.all or home_of(log) in args.partitions]
    args.partitions = stopped + [log for log in named if log not in (*stopped, *map(home_of, stopped))]
    for partition in args.partitions:
        try:
            client.call("POST", f"/v1/partitions/{partition}/trust-disks")
        except (Conflict, NotFound):
            # Otherwise this log has recovered since it was listed, or is a stripe that an earlier order has ended.
            if partition in named:
                raise

    def obstacle() -> str:
        status = _status(client)
        down = [number for number, each in status.logs().items() if number in args.partitions and not each.leader]
        if not down:
            return ""
        subjects = "metadata store", "cluster", f"partition {down[0]}"
        causes = [f"{problem.subject}: {problem.what}" for problem in status.problems if problem.subject in subjects]
        needs = "which takes the metadata store and two running stores on different machines"
        return f"the order stands, but partition {down[0]} has no leader yet, {needs}. " + ". ".join(causes)

    _poll(obstacle, timeout_ms)
    for partition in dict.fromkeys(map(home_of, args.partitions)):
        say(f"Partition {partition} goes on with the replicas that are left.")


def _accept_loss(client: Client, args: argparse.Namespace) -> None:
    for name in args.files:
        answer = client.call("POST", "/v1/lost-files/accept", {"file": name}, silence=_ACCEPT_S)
        outcome = "keep their counts" if answer["counts_kept"] else "are counted from the records that are left"
        say(f"Gave up {name}. In its partition, the minutes from {answer['from']} to {answer['to']} {outcome}.")


def _confirm(client: Client, args: argparse.Namespace) -> None:
    def obstacle() -> str:
        body = {name: value for name in ("withdrawn", "complete") if (value := getattr(args, name))} or None
        answer = client.call("POST", "/v1/confirm", body, silence=_ACCEPT_S)
        if answer["restore"]:
            say("The restore is confirmed. Invoices, retention and the old tokens work again.")
        for hold in answer["released"]:
            say(f"Released the invoices of partition {hold['partition']}, which were held: {hold['cause']}.")
        for state in "withdrawn", "lost":
            for each in answer.get(state, ()):
                say(
                    "{state}: {id}, {advertiser}, {from} to {to}, {total} {currency}".format(
                        state=state.title(), **each
                    )
                )
        if answer.get("lost"):
            note("Their advertisers get no other invoices. Issue each again, oldest first, or pass it to --withdrawn.")
        for each in answer.get("completed", ()):
            say("The minutes from {from} to {to} are no longer marked for lost events.".format(**each))
        for each in answer.get("incomplete", ()):
            say("The minutes from {from} to {to} may lack events, and are marked incomplete.".format(**each))
        if answer.get("incomplete"):
            say("Once all their events have been sent again, run `kestrel cluster confirm --complete`.")
        if unknown := {*args.withdrawn} - {"all", *(each["id"] for each in answer.get("withdrawn", ()))}:
            raise NotFound(f"{min(unknown)} is not a lost invoice, or has been withdrawn already")
        if not any(answer.values()):
            say("Nothing waits for confirmation.")
        return ""

    _poll(obstacle, parse_duration(args.timeout, "--timeout"))


def _retire_secret(client: Client, args: argparse.Namespace) -> None:
    answer = client.call("POST", "/v1/secret/retire", {"dry_run": not args.yes})
    kept, old, listed = answer["secret"], answer["retired"], len(answer["tokens"])
    if old and not args.yes:
        raise Invalid(
            f"every token of secret {old} would end, among them {plural(listed, 'valid one')} in `kestrel token list`. "
            "Replace those that are in use, then add --yes"
        )

    def obstacle() -> str:
        nodes = _whole_status(client).nodes if old else []
        return _first(
            [f"node {node.name} still accepts the old secret" for node in nodes if old in node.secrets]
            or [f"node {node.name} has not reported yet" for node in nodes if node.state == "unknown"]
        )

    _poll(obstacle, _SPREAD_MS)
    if old:
        say(f"Retired secret {old}, and ended {plural(listed, 'listed token')}.")
        say("On each machine, now move the next secret's file over the old one.")
    else:
        say(f"Secret {kept} is the only one, so there is nothing to retire.")
        note("A rotation begins with a new secret beside each machine's, under the same name with .next.")


def _spread(client: Client, args: argparse.Namespace) -> None:
    timeout_ms = parse_duration(args.timeout, "--timeout")
    if args.over not in ("auto", *map(str, range(1, MOST_STRIPES + 1))):
        raise Invalid(f"--over must be a number of logs from 1 to {MOST_STRIPES}, or auto")
    over = args.over if args.over == "auto" else int(args.over)
    number = client.call("POST", "/v1/spread", {"advertiser": args.advertiser, "over": over})["partition"]
    if over == "auto":
        return say(f"The cluster now chooses how many logs partition {number} has.")

    def obstacle() -> str:
        status = _status(client)
        work = [each.what for each in status.background if each.partition == number]
        for partition in (each for each in status.partitions if each.partition == number):
            if partition.logs != over:
                return "; ".join(
                    [f"the order stands, but partition {number} has {plural(partition.logs, 'log')}", *work]
                )
            if partition.leader and all(stripe.leader for stripe in partition.stripes):
                return ""
        return f"a log of partition {number} has no leader yet"

    _poll(obstacle, timeout_ms)
    say(f"Partition {number} has {plural(over, 'log')}.")


def _finish_upgrade(client: Client, args: argparse.Namespace) -> None:
    timeout_ms = parse_duration(args.timeout, "--timeout")
    level = client.call("POST", "/v1/upgrade/finish")["level"]
    if level < levels.NEWEST:
        raise Conflict("a gateway still runs an earlier release; upgrade every node before finishing")

    def obstacle() -> str:
        nodes = _whole_status(client).nodes
        return _first(
            [f"node {node.name} has yet to reach level {level}" for node in nodes if 0 < node.level < level]
            or [f"node {node.name} has not reported yet" for node in nodes if node.state == "unknown"]
        )

    _poll(obstacle, timeout_ms)
    say(f"The upgrade is finished: the cluster is at level {level}.")


def _status(client: Client) -> Status:
    return msgspec.convert(client.call("GET", "/v1/status", query={"nodes": "all"}), Status)


def _is_whole(status: Status) -> bool:
    """Without a coordinator, a gateway of a large cluster lists only replicas. So does one that is taking over."""
    return status.answered_by == status.coordinator and all(each.subject != "coordinator" for each in status.problems)


def _whole_status(client: Client) -> Status:
    status = _status(client)
    if not _is_whole(status):
        raise Unavailable("the coordinator can't be reached, so some nodes would be left out; try again")
    return status


def _chosen(client: Client, args: argparse.Namespace) -> list[str]:
    """Checks every name before anything is changed."""
    if not args.nodes and not args.machine:
        raise Invalid("name at least one node, or a machine with --machine")
    nodes = (_whole_status if args.machine else _status)(client).nodes
    unknown = [f"node named {name}" for name in set(args.nodes) - {node.name for node in nodes}]
    unknown += [f"machine named {name}" for name in set(args.machine) - {node.machine for node in nodes}]
    if unknown:
        raise NotFound(f"the cluster has no {unknown[0]}; `kestrel status` lists the nodes")
    return [node.name for node in nodes if node.name in args.nodes or node.machine in args.machine]


def _poll(obstacle: Callable[[], str], timeout_ms: int) -> None:
    """Returns once there is no obstacle. Nodes that are starting or restarting are one like any other."""
    deadline = time.monotonic() + timeout_ms / 1000
    said = ""
    while True:
        try:
            waiting_for = obstacle()
        except (Unavailable, Overloaded) as error:
            waiting_for = str(error)
        if not waiting_for:
            return
        if time.monotonic() > deadline:
            raise Unavailable(f"gave up waiting: {waiting_for}")
        if waiting_for != said:
            said = waiting_for
            say(f"Waiting: {waiting_for}")
        time.sleep(_POLL_S)
