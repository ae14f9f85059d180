"""A slow event passes as loading if its verdict is cached and similar ones are quick. Every node repeats the call."""

from kestrel.counting import sandbox, screening
from kestrel.counting.epoch import Epoch, Rules
from kestrel.settings import END_OF_TIME
from tests.counting import test_sandbox
from tests.counting.traffic import columns_of, event
from tests.known_bugs.expecting import known_bug, require


@known_bug("358: such an event looks like one that loads data, and passes until the time for loading is used")
def test_a_slow_event_is_exempted_although_similar_ones_are_quick(monkeypatch):
    monkeypatch.setattr(test_sandbox, "_loaded", [])
    monkeypatch.setattr(screening, "_sandbox", box := sandbox.Sandbox())
    epoch = Epoch(2, Rules(custom={"caching": {"slow": "slow"}}))
    try:
        found = screening.screen(epoch, columns_of([event(user_agent="slow")]), 0, END_OF_TIME, 40)
    finally:
        box._end_child()
    require(found, "the event passed its trial")
