"""`/v1/settings`. An order stands once the metadata store has it, whatever fails afterwards."""

from functools import partial

from msgspec import UNSET
from msgspec.structs import asdict, replace

from kestrel import limits
from kestrel.cluster import changes
from kestrel.cluster.issued import author_of
from kestrel.configure import types
from kestrel.configure.leader import WAIT_S, AskLoss, AskStanding, AwaitChange, InForce, Ordered
from kestrel.configure.wire import SEARCH_S, Durations, Loss, Made, NewSettings, Outcome
from kestrel.counting.types import BUILT_IN_TYPES, all_types
from kestrel.errors import Conflict, Invalid, Unavailable
from kestrel.http.messages import Request, Response, json_response
from kestrel.serving.host import Host
from kestrel.settings import MINUTE_MS, Change, CountsRetention, Settings
from kestrel.times import format_duration, format_minute, format_time, now_ms, parse_duration

LONGEST_MS = 100 * 366 * 86_400_000
KEPT_CHANGES = 100
_NAMED = 5


def install(node: Host) -> None:
    if node.api is not None:
        node.api.route("POST", "/v1/settings", partial(_post, node), body_bytes=16 * limits.KIB)
        node.api.route("GET", "/v1/settings", partial(_get, node))


async def _get(node: Host, request: Request) -> Response:
    last, revision = await _read(node)
    settings = last.of(node.view.settings) if last else node.view.settings
    about = {"types": all_types(last), "version": revision, "changes": last.history if last else ()}
    counts_ms = last.counts_retention_ms if last else settings.retention_ms
    return json_response(asdict(_durations(settings, counts_ms)) | about)


async def _read(node: Host) -> tuple[Ordered | None, int]:
    value, revision = await node.view.read(changes.KEY)
    return Ordered.decode(value) if value else None, revision


async def _post(node: Host, request: Request) -> Response:
    order = request.json(NewSettings)
    given = _given(order)
    if node.closed:
        raise Unavailable(node.closed)
    stored, revision = await _read(node)
    last: Change | None = stored
    standings = await node.leaders.each(AskStanding, InForce)
    for each in standings:
        last = each.change if each.change and each.change.follows(last) else last
    before = last.of(node.view.settings) if last else node.view.settings
    changes.check(after := replace(before, **given))
    added = types.with_added(all_types(last), order.add_types)
    new_types = [name for name in added if name not in all_types(last)]
    counts_before = last.counts.retention_ms if last and last.counts else 0
    counts_after = counts_retention(order, after) or counts_before
    if not order.dry_run:
        is_done = (after, counts_after) == (before, counts_before) and not new_types
        request.require_version(revision, "the settings", is_done=is_done)

    raw_ms = before.retention_ms, after.retention_ms
    counts_ms = max(before.retention_ms, counts_before), max(after.retention_ms, counts_after)
    now = min(each.time for each in standings)
    floor = _floor(min(each.floor for each in standings), last.floor if last else 0, now, *raw_ms)
    lowest = min(each.kept_from for each in standings)
    counts_floor = min(floor, _floor(lowest, last.counts_floor if last else 0, now, *counts_ms))
    counts, loss = CountsRetention(counts_after, counts_floor) if counts_after else None, None
    if any(new < old for old, new in (raw_ms, counts_ms)):
        ask = partial(AskLoss, floor=floor, counts_floor=counts.floor if counts else None)
        loss = _total(await node.leaders.each(ask, Loss, SEARCH_S))
    outcome = Outcome(
        _durations(before, counts_before and counts_ms[0]),
        _durations(after, counts_after and counts_ms[1]),
        format_minute(counts_floor),
        loss,
        types=[*BUILT_IN_TYPES, *added],
        raw_floor=format_minute(floor),
    )
    if order.dry_run:
        return json_response(replace(outcome, version=revision))
    if loss:
        _require_consent(order, outcome, loss)

    closed_until = max(each.closed_until for each in standings)
    number = last.number + 1 if last else 1
    change = Change(number, after.lateness_ms, after.retention_ms, floor, closed_until, added or UNSET, counts or UNSET)
    made = Made(format_time(now_ms()), await author_of(node.view, request), outcome.before, outcome.after, new_types)
    history = (*(stored.history if stored else ()), made)[-KEPT_CHANGES:]
    if not await changes.write(node.view, Ordered(**asdict(change), history=history), revision):
        request.require_version((await _read(node))[1], "the settings")
        raise Conflict("the settings were changed meanwhile; look at them, and try again")
    try:
        outcome = replace(
            outcome, unreached=await types.tell_gateways(node.view, node.network, added) if order.add_types else []
        )
        floors = await node.leaders.each(partial(AwaitChange, change=change), int, 2 * WAIT_S)
    except Unavailable as error:
        raise Unavailable(f"the change stands, and each partition takes it up as soon as it can: {error}") from error
    return json_response(
        replace(outcome, held_back=[number for number, own in enumerate(floors) if own < floor], by=made.by)
    )


def _given(order: NewSettings) -> dict[str, int]:
    texts = {"lateness": order.lateness, "retention": order.retention}
    given = {f"{name}_ms": parse_duration(text, name) for name, text in texts.items() if text is not None}
    if not (given or order.add_types) and order.counts_retention is None:
        raise Invalid("give a lateness, a retention, a counts_retention or add_types")
    if max(given.values(), default=0) > LONGEST_MS:
        raise Invalid(f"lateness and retention may be {format_duration(LONGEST_MS)} at most")
    return given


def counts_retention(order: NewSettings, settings: Settings) -> int:
    """0 if the order has none."""
    if order.counts_retention is None:
        return 0
    if not settings.retention_ms <= (given := parse_duration(order.counts_retention, "counts_retention")) <= LONGEST_MS:
        raise Invalid(
            f"counts can't expire before their raw records, so counts_retention must lie between the retention of "
            f"{format_duration(settings.retention_ms)} and {format_duration(LONGEST_MS)}"
        )
    return given


def _floor(reached: int, ordered: int, now: int, before_ms: int, after_ms: int) -> int:
    """Where a floor may leap to. A longer retention calls off what is left of an earlier cut."""
    if after_ms < before_ms:
        return max(reached, (now - after_ms) // MINUTE_MS)
    return max(reached, ordered) if after_ms == before_ms else reached


def _durations(settings: Settings, counts_ms: int) -> Durations:
    counts = format_duration(counts_ms) if counts_ms else UNSET
    return Durations(format_duration(settings.lateness_ms), format_duration(settings.retention_ms), counts)


def _total(losses: list[Loss]) -> Loss:
    files, size, events = map(sum, zip(*((each.files, each.bytes, each.events) for each in losses), strict=True))
    return Loss(files, size, events, sorted(name for each in losses for name in each.unbilled))


def _require_consent(order: NewSettings, outcome: Outcome, loss: Loss) -> None:
    floor = outcome.raw_floor
    if not order.cut:
        raise Conflict(f'this deletes {outcome.expiring} for good; confirm it with "cut": true')
    if loss.unbilled and not order.accept_loss:
        more = f" and {len(loss.unbilled) - _NAMED:,} more" if len(loss.unbilled) > _NAMED else ""
        raise Conflict(
            f"the traffic of {', '.join(loss.unbilled[:_NAMED])}{more} before {floor} has rates and no invoice. Its "
            'counts would be kept, but an invoice could not be verified; invoice it first, or add "accept_loss": true'
        )
