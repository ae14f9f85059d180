"""Keeps the campaigns with the most events, and adds up the rest as `other`. Pure."""

import heapq
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from kestrel.archive.series import SEPARATOR, Integers
from kestrel.counting.fold import Fold
from kestrel.serving.render import NO_OTHERS, Tally, decode_campaigns, with_other
from kestrel.serving.windows import Top


def choose(keys: Sequence[bytes], events: Integers, top: Top, of_view: bool = False) -> tuple[list[bytes], int]:
    """The keys that `top` keeps, and how many were ranked. A key is a campaign's name, or a block's key for it."""
    ranked = np.flatnonzero(events)
    if search := top.search.casefold():
        text_of = _values_of if of_view else bytes.decode
        names = (text_of(keys[number].rpartition(SEPARATOR)[2]).casefold() for number in ranked.tolist())
        ranked = ranked[np.fromiter((search in name for name in names), np.bool_, len(ranked))]
    wanted, candidates = top.offset + top.count, ranked
    if not top.count:
        return [], len(ranked)
    if wanted < len(ranked):
        candidates = ranked[events[ranked] >= np.partition(events[ranked], -wanted)[-wanted]]
    order = zip((-events[candidates]).tolist(), map(keys.__getitem__, candidates.tolist()), strict=True)
    return [key for _, key in heapq.nsmallest(min(wanted, len(ranked)), order)[top.offset :]], len(ranked)


def _values_of(key: bytes) -> str:
    """A view's key is a JSON array. A search looks at each of its values, and reads a missing one as `null`."""
    return "\0".join(["null" if value is None else value for value in msgspec.json.decode(key)])


def cut(texts: list[bytes], top: Top) -> tuple[list[bytes], int]:
    """Each window's kept campaigns and its `other`, and how many were ranked. For small windows."""
    windows, events = [*map(decode_campaigns, texts)], Counter[str]()
    for window in windows:
        for name, tally in window.items():
            events[name] += tally.events
    keys, ranked = choose([name.encode() for name in events], np.array([*events.values()], np.int64), top)
    kept, result = set(map(bytes.decode, keys) if top.names is None else top.names), []
    for window in windows:
        shown = {name: tally for name, tally in window.items() if name in kept}
        others = (tally for name, tally in window.items() if name not in kept)
        result.append(with_other(msgspec.json.encode(shown), sum(others, Tally())))
    return result, ranked


def live(fold: Fold, advertiser: str, minute: int, names: Sequence[str], campaign: str | None = None) -> bytes:
    """A provisional window's JSON from the value of `campaigns` on, for a top that has been chosen."""
    if campaign is None and fold.size(advertiser, minute, minute + 1) <= len(names):
        held = fold.cells(advertiser, minute, minute + 1).get(minute)
        if held is None or set(names).issuperset(map(bytes.decode, held.keys())):
            return fold.render(advertiser, minute) + NO_OTHERS
    campaigns = b"{%b}" % b",".join(filter(None, (fold.render(advertiser, minute, name)[1:-1] for name in names)))
    whole = fold.counter.total(advertiser, minute, campaign)
    return with_other(campaigns, whole - sum(decode_campaigns(campaigns).values(), Tally()))
