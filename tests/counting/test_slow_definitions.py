"""The trial of a log's tail suspends no definition that keeps up with small requests."""

import time

from kestrel.counting import sandbox, screening
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import Epoch
from kestrel.counting.versions import version
from kestrel.settings import Settings
from kestrel.slowpath.untried import screen_tail
from tests.counting.traffic import columns_of, event

SLOW = 7359


@version(SLOW)
class Slow(AsLogged):
    def blocked(self, events):
        until = time.thread_time() + 0.0003 * len(events)
        while time.thread_time() < until:
            pass
        return super().blocked(events)


def test_a_large_tail_is_judged_by_a_definition_that_is_slow_on_every_event(monkeypatch):
    table = columns_of([event(id=str(n)) for n in range(10_000)]).to_arrow()
    events = Columns.from_arrow(table.append_column("position", [range(1, len(table) + 1)]))
    monkeypatch.setattr(screening, "_sandbox", box := sandbox.Sandbox())
    monkeypatch.setattr("kestrel.slowpath.untried.select_tail", lambda *_: [events])
    try:
        assert screen_tail(None, Settings(), [(0, Epoch(2, definition=SLOW))], None) == []
    finally:
        box._end_child()
