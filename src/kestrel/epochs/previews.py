"""`GET /v1/epochs/N/preview`: what a staged epoch would change in counts and money, and what its rules catch."""

from __future__ import annotations

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable, Iterator
from decimal import Decimal
from functools import partial
from itertools import islice, zip_longest

from msgspec import UNSET, Struct
from msgspec.structs import replace

from kestrel.billing.books import View
from kestrel.billing.estimates import Change, Served, Unfinished, price_preview, price_unfinished
from kestrel.billing.money import add_up, rounded
from kestrel.billing.usage import NOTHING
from kestrel.counting.caught import Caught, by_type
from kestrel.counting.epoch import Epoch
from kestrel.counting.explaining import OWN_RULE
from kestrel.counting.schedule import between
from kestrel.epochs.catches import ALL, CURRENT_MINUTES, Catches, Trial, try_rules
from kestrel.epochs.describing import find_order
from kestrel.epochs.host import Host
from kestrel.epochs.staging import staged_view
from kestrel.errors import Conflict
from kestrel.http.messages import Request, Response, json_response
from kestrel.partition.home import Home
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.times import format_minute
from kestrel.topics import topic

PREVIEW_TIMEOUT_S = 600.0
ARCHIVING_S = 10.0
"""After waiting so long for the newest events to be archived, a preview does without them."""
MOST_AFFECTED = 20


@topic(0xD5A518FE)
class AskPreview(Struct):
    partition: int
    epoch: Epoch
    replays: bool
    paused: bool = False
    """It catches up all the same, since an operator has asked for that. Only a later pause stops it."""


class Preview(Struct):
    changes: list[Change]
    catches: Catches


def install(node: Host) -> None:
    node.network.handle(AskPreview, partial(_of_partition, node), stoppable=True)
    if node.api is not None:
        node.api.route("GET", "/v1/epochs/{epoch}/preview", partial(_get, node))


async def _get(node: Host, request: Request) -> Response:
    order, _ = await find_order(node.view, request.params["epoch"])
    replays = order.replay_from is not None
    if order.cancelled:
        raise Conflict(f"epoch {order.epoch.number} is cancelled")
    if order.activated and not replays:
        raise Conflict(f"epoch {order.epoch.number} is activated already, so there is nothing to preview")
    ask = partial(AskPreview, epoch=order.epoch, replays=replays, paused=order.paused)
    parts = await node.leaders.each(ask, Preview, PREVIEW_TIMEOUT_S, bulk=True)
    changes, catches = [each for part in parts for each in part.changes], [part.catches for part in parts]
    described = await asyncio.to_thread(_describe_changes, changes)
    return json_response(described | _describe_catches(Catches.of_all(catches), replays and not order.activated))


def _describe_changes(changes: list[Change]) -> dict[str, object]:
    amounts, billed, digits = defaultdict(list), defaultdict(list), dict[str, int]()
    for change in changes:
        if change.currency and change.amount:
            amounts[change.currency].append(Decimal(change.unrounded or change.amount))
            billed[change.currency].append(Decimal(change.billed or change.unrounded or change.amount))
            digits[change.currency] = len(change.amount.partition(".")[2])
    usage = sum((change.usage for change in changes), NOTHING)
    total = {
        "impressions": usage.impressions,
        "clicks": usage.clicks,
        **({"types": usage.types} if usage.types else {}),
        "money": {currency: f"{rounded(add_up(each), digits[currency]):f}" for currency, each in amounts.items()},
    }
    if any(change.billed for change in changes):
        total["billed"] = {
            currency: f"{rounded(add_up(each), digits[currency]):f}" for currency, each in billed.items()
        }
    affected = len({change.advertiser for change in changes})
    listed = [
        replace(
            each,
            unrounded=UNSET,
            billed=each.billed and f"{rounded(Decimal(each.billed), digits[each.currency or '']):f}",
        )
        for each in islice(_most_affected(changes), MOST_AFFECTED)
    ]
    return {"total": total, "advertisers_affected": affected, "advertisers": listed}


def _most_affected(changes: list[Change]) -> Iterator[Change]:
    """Amounts in different currencies can't be compared, so currencies take turns to give their largest change."""

    def events(change: Change) -> int:
        return (
            abs(change.impressions)
            + abs(change.clicks)
            + sum(abs(each.count) for each in (change.types or {}).values())
        )

    def size(change: Change) -> tuple[Decimal, Decimal, int]:
        cost = Decimal(change.unrounded or change.amount or 0)
        return abs(Decimal(change.billed or cost)), abs(cost), events(change)

    priced, free = defaultdict[str | None, list[Change]](list), list[Change]()
    for change in sorted(changes, key=size, reverse=True):
        (priced[change.currency] if any(size(change)[:2]) else free).append(change)
    for turn in zip_longest(*priced.values()):
        yield from sorted(filter(None, turn), key=events, reverse=True)
    yield from free


def _describe_catches(catches: Catches, has_history: bool) -> dict[str, object]:
    def figures(caught: Caught, rule: str) -> dict[str, object]:
        impressions, clicks = caught.get(rule, (0, 0))
        types = {name: {"count": events} for name, events in by_type(caught, rule).items()}
        return {"impressions": impressions, "clicks": clicks, **({"types": types} if types else {})}

    rules = [
        {
            "rule": rule,
            "history": figures(catches.history, rule) if has_history else None,
            "current": figures(catches.current, rule),
            "in_force": figures(catches.in_force, rule),
        }
        for rule in sorted(catches.changed)
        if rule != OWN_RULE or any(figures(catches.history | catches.current | catches.in_force, rule).values())
    ]
    traffic = figures(catches.current | {ALL: catches.traffic}, ALL)
    return {"rules": rules, "current": {"from": format_minute(catches.start), **traffic}}


async def _of_partition(node: Host, request: AskPreview) -> Preview:
    partition = node.leading(request.partition)
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(partition.archive_all_written(), ARCHIVING_S)
    timeline, replay = partition.timeline, partition.timeline.replay
    epoch, number = request.epoch.in_partition(request.partition), request.epoch.number
    if not request.replays or (replay is None and number == timeline.last_replay and not timeline.replayed_events):
        # The second is a replay whose minutes a newer epoch had all taken over.
        changes = await _price(node, partition, epoch, timeline.closed_until, price_unfinished)
        return Preview(changes, await _try_rules(node, partition, epoch, None, {}))
    if replay is None or replay.epoch.number != number or not (replay.rounds or not replay.gaps()):
        raise Conflict(f"epoch {number} is not staged, so there is nothing to preview")
    # Catching up writes to the log, so only the comparison is stopped if the client leaves.
    catching_up = asyncio.ensure_future(staged_view(node, partition, replay, request.paused))
    catching_up.add_done_callback(lambda task: task.cancelled() or task.exception())
    staged = await asyncio.shield(catching_up)
    start, end = staged[3:5]
    caught, unfinished_from = replay.caught, max(end, min(start, timeline.closed_until))
    changes = await _price(node, partition, replay.epoch, unfinished_from, price_preview, *staged)
    return Preview(changes, await _try_rules(node, partition, replay.epoch, replay.start, caught))


async def _price(
    node: Host, partition: Home, epoch: Epoch, start: int, job: Callable[..., list[Change]], *staged: object
) -> list[Change]:
    """The minutes from `start` on are counted from the archive."""

    async def attempt() -> list[Change]:
        unfinished, prices = Unfinished.of(partition.timeline, epoch, start), View.of_all(partition.timeline)
        served = Served.of(partition.timeline, epoch, prices)
        files = [*unfinished.files, *(served.files if served else ())]
        return await read_files(node, partition, "audit", files, job, *staged, prices, unfinished, served)

    async with node.workers.turn("audit", "previews"):
        return await with_new_snapshots(attempt)


async def _try_rules(node: Host, partition: Home, epoch: Epoch, replay_from: int | None, caught: Caught) -> Catches:
    async def attempt() -> Catches:
        timeline = partition.timeline
        start = max(timeline.floor, timeline.time // MINUTE_MS - CURRENT_MINUTES)
        files = timeline.foldable(timeline.settings.dedup_start(start), END_OF_TIME)
        schedule = between(timeline.fold_schedule(), start if replay_from is None else min(start, replay_from))
        trial = Trial(timeline.settings, files, schedule, epoch, replay_from, start)
        return await read_files(node, partition, "audit", files, try_rules, trial)

    async with node.workers.turn("audit", "previews"):
        return replace(await with_new_snapshots(attempt), history=caught)
