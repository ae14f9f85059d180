"""Which minutes have a view, and a view's provisional windows. Pure."""

from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING

import msgspec
from msgspec import Struct

from kestrel.counting.epoch import Schedule
from kestrel.counting.figures import Tally
from kestrel.counting.personal import is_personal
from kestrel.counting.schedule import piece_ranges
from kestrel.counting.spaces import OVERFLOW, VIEW_KEYS, Space
from kestrel.errors import Conflict, Invalid
from kestrel.serving.render import NO_OTHERS, view_rows, with_other
from kestrel.serving.where import Where
from kestrel.settings import END_OF_TIME
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute

if TYPE_CHECKING:
    from kestrel.counting.definition import Counter  # It needs NumPy, which serving processes do without.
    from kestrel.counting.tallies import Tallies

_NAMED_RANGES, _NAMED_VIEWS = 5, 8
_decode_rows = msgspec.json.Decoder(list[Tally]).decode


class Stretch(Struct):
    """Minutes that define a view alike."""

    view: str
    fields: tuple[str, ...]
    start: int
    end: int


def stretches(timeline: Timeline) -> list[Stretch]:
    """Of all views, oldest first."""
    found: list[Stretch] = []
    last: dict[str, Stretch] = {}
    for start, end, piece in piece_ranges(timeline.schedule, timeline.counts_floor, END_OF_TIME):
        for view, fields in piece.views.items():
            if view not in last or (last[view].fields, last[view].end) != (fields, start):
                found.append(Stretch(view, fields, start, end))
                last[view] = found[-1]
            last[view].end = end
    return found


def fields_at(schedule: Schedule, view: str, minute: int) -> tuple[str, ...]:
    """Empty if the minute lacks the view."""
    return next(piece_ranges(schedule, minute, END_OF_TIME))[2].views.get(view, ()) if view else ()


def check_view(
    timeline: Timeline, view: str, campaign: str | None, start: int, end: int, where: Where = ()
) -> tuple[str, ...]:
    """Returns the view's fields, or raises unless all the minutes [start, end) define it alike."""
    if not view:
        return ()
    found = {piece.views.get(view) for _, _, piece in piece_ranges(timeline.schedule, start, max(end, start + 1))}
    if len(found) != 1 or (fields := found.pop()) is None:
        raise Conflict(
            f"some minutes of this range lack the view {view!r}, or define it differently. {_readable(timeline, view)}"
        )
    if personal := next(filter(is_personal, fields), None):  # Stored orders may have such views.
        raise Conflict(
            f"the view {view!r} counts by {personal}, which would show single events or people, so it can't be read; "
            f"an admin removes it with `kestrel measure --view {view}= --from TIME`"
        )
    if campaign is not None and "campaign" not in fields:
        raise Invalid(f"the view {view!r} counts by {', '.join(fields)}, so it can't be narrowed to a campaign")
    if outside := [field for field, _ in where if field not in fields]:
        raise Invalid(
            f"the view {view!r} counts by {', '.join(fields)}, so it can't be filtered by {outside[0][:64]!r}"
        )
    return fields


def _readable(timeline: Timeline, view: str) -> str:
    known = stretches(timeline)
    ranges = [
        f"from {format_minute(each.start)} {'on' if each.end == END_OF_TIME else f'to {format_minute(each.end)}'}"
        for each in known
        if each.view == view
    ]
    advice = f"`kestrel measure --view {view}=FIELDS --from TIME`"
    if not ranges:
        others = ", ".join([*dict.fromkeys(each.view for each in known)][-_NAMED_VIEWS:])
        return f"No minute has it{others and f', though some have {others}'}; an admin adds it with {advice}"
    return f"It can be read {', or '.join(ranges[-_NAMED_RANGES:])}; an admin fills in the rest with {advice}"


def key_test(fields: tuple[str, ...], campaign: str | None, where: Where = ()) -> Callable[[str], bool]:
    """Tells whether a row's name is a key, and one of that campaign and that filter if any is given."""
    where = where if campaign is None else (*where, ("campaign", (campaign,)))
    wanted = [(fields.index(field), {value or None for value in values}) for field, values in where if field in fields]
    if not wanted:
        return OVERFLOW.__ne__

    def matches(name: str) -> bool:
        key = [] if name == OVERFLOW else msgspec.json.decode(name)
        return all(place < len(key) and key[place] in values for place, values in wanted)

    return matches


def overflowed(view: str, minute: int) -> Conflict:
    return Conflict(
        f"the view {view!r} has over {VIEW_KEYS:,} keys in the minute {format_minute(minute)}, and keeps no rows to "
        "filter there; leave out that minute or the filter"
    )


def live_rows(
    counter: "Counter",
    schedule: Schedule,
    minute: int,
    advertiser: str,
    campaign: str | None,
    top: tuple[str, ...] | None,
    view: str,
    where: Where = (),
) -> bytes:
    """A provisional window's JSON from the value of `rows` on."""
    total = partial(counter.total, advertiser, minute, campaign)
    return _rows(counter.tallies, total, schedule, minute, advertiser, campaign, top, view, where)


def copy_live_rows(
    counter: "Counter",
    schedule: Schedule,
    minute: int,
    advertiser: str,
    campaign: str | None,
    top: tuple[str, ...] | None,
    view: str,
    where: Where = (),
) -> Callable[[], bytes]:
    """Gives later what `live_rows` would give now."""
    total, window = counter.total(advertiser, minute, campaign), counter.tallies.copy_window(view, minute, advertiser)
    return lambda: _rows(window.open(), lambda: total, schedule, minute, advertiser, campaign, top, view, where)


def _rows(
    tallies: "Tallies",
    total: Callable[[], Tally],
    schedule: Schedule,
    minute: int,
    advertiser: str,
    campaign: str | None,
    top: tuple[str, ...] | None,
    view: str,
    where: Where,
) -> bytes:
    names = None if top is None else sorted({*top})
    if tallies.rows(advertiser, minute, minute + 1, OVERFLOW, view, named=False):
        return view_rows({}, total(), overflow=True)
    held: list[str] = []
    if campaign is not None or where:
        if (names is None or where) and (rows := tallies.rows(advertiser, minute, minute + 1, view=view)):
            held = [*map(bytes.decode, rows[minute][Space(view)].keys())]
        matches = key_test(fields_at(schedule, view, minute), campaign, where)
        held = [*filter(matches, held)]
        names = held if names is None else [*filter(matches, names)]
    text = tallies.render_view(view, advertiser, minute, names)
    if top is None:
        return text + NO_OTHERS
    whole = sum(_decode_rows(tallies.render_view(view, advertiser, minute, held)), Tally()) if where else total()
    return with_other(text, whole - sum(_decode_rows(text), Tally()))
