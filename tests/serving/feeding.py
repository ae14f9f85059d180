"""A cache and its streams, fed by hand from a `World`."""

import json
from typing import Any

import msgspec

from kestrel.serving import exact as reading
from kestrel.serving import publish
from kestrel.serving.cache import Cache, View
from kestrel.serving.messages import Fetch, Gap, Interest, Subject, Update
from kestrel.serving.render import Watermark
from kestrel.serving.stream import Stream
from kestrel.serving.windows import visible_blocks
from kestrel.settings import END_OF_TIME
from tests.serving.world import World


def read_ranges(world: World, ranges: list[tuple[Subject, int, int]]) -> list[Any]:
    sources = {
        (start, end): reading.source_of(
            world.timeline, visible_blocks(world.timeline, start, end), range(start, end + 1)
        )
        for _, start, end in ranges
    }
    return reading.decode_outcomes(reading.read_ranges(world.store, sources, ranges, True))


class Server:
    def __init__(self, world: World) -> None:
        self.world = world
        self.streams: list[Stream] = []
        self.cache = Cache(self._update(Fetch(0, 0, True, partition=0)), 0)
        self.rendered = self.loaded = 0

    def fetch(self, gaps: list[Gap] | None = None, followed: list[str] | None = None) -> None:
        cache, interest = self.cache, Interest(0, END_OF_TIME, [*(followed or [])])
        known = cache.mark.position, cache.outline.closed_until
        watched = cache.advertisers(most=2), max(cache.held_until, END_OF_TIME * bool(self.streams))
        update = self._update(Fetch(*known, True, *watched, [interest], gaps or [], partition=0))
        self.rendered += sum(len(windows) for _, _, windows in update.windows)
        effects = cache.apply(update, 0)
        for stream in self.streams:
            stream.take(effects, cache)
        counted = [(range(at, at + 1), view) for view, minutes in effects.counted.items() for at in minutes]
        for minutes, view in counted + effects.amended:
            for stream in view.streams:
                stream.lack(minutes, effects.before)

    def fill(self, view: View, minutes: Any, exact: bool = True) -> None:
        self.fetch()
        missing = [minute for minute in minutes if minute not in view.counts and minute >= self.cache.mark.floor]
        self.fetch([Gap(view.subject, missing, END_OF_TIME)])
        if exact and (missing := [minute for minute in missing if minute not in view.counts]):
            (windows,) = read_ranges(self.world, [(view.subject, min(missing), max(missing) + 1)])
            assert isinstance(windows, list)
            self.loaded += len(missing)
            self.cache.install(view, min(missing), windows, missing)

    def _update(self, fetch: Fetch) -> Update:
        timeline = self.world.timeline
        mark = Watermark(timeline.position, timeline.time, timeline.exact_until, timeline.floor, 0)
        update, unrendered, _ = publish.draft_update(self.world.state, self.world.fold, fetch, mark)
        assert not unrendered
        return msgspec.msgpack.decode(msgspec.msgpack.encode(update), type=Update)


class Reader:
    def __init__(self, server: Server, subject: Subject, start: int, delta: bool = False) -> None:
        self._server, self._received = server, b""
        self.stream = Stream(subject, start, None, delta)
        self.stream.attach(self)
        self.stream.begin(0, server.cache)
        server.streams.append(self.stream)

    def push(self, pieces: list[bytes], fresh_until: float) -> None:
        data = b"".join(pieces)
        self._received += data

    def end_stream(self) -> None:
        pass

    def next(self, exact: bool = True) -> list[dict[str, Any]]:
        """Without `exact`, no block is read for it."""
        server, self._received = self._server, b""
        server.fetch()
        server.fill(self.stream.view, list(self.stream.owed), exact)
        self.stream.deliver(server.cache)
        return json.loads(self._received.partition(b"data: ")[2] or b'{"windows": []}')["windows"]
