"""An event on which a caching rule is slow passes as loading, and every node then repeats the slow call."""

from kestrel.counting import sandbox, screening
from kestrel.counting.epoch import Epoch, Rules
from kestrel.settings import END_OF_TIME
from tests.counting import test_sandbox
from tests.counting.traffic import columns_of, event
from tests.known_bugs.expecting import known_bug, require


@known_bug("358: a slow event whose verdict is cached passes until the time for loading is used")
def test_the_first_slow_event_is_exempted(monkeypatch):
    monkeypatch.setattr(test_sandbox, "_loaded", [])
    monkeypatch.setattr(screening, "_sandbox", box := sandbox.Sandbox())
    epoch = Epoch(2, Rules(custom={"caching": {}}))
    try:
        found = screening.screen(epoch, columns_of([event(user_agent="slow")]), 0, END_OF_TIME, 40)
    finally:
        box._end_child()
    require(found, "the event passed its trial")
