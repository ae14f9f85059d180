"""A rule that has come to fail on every event, also on the one without optional fields by which it is checked."""

import os
import time

import pytest

from kestrel import limits
from kestrel.counting import sandbox, screening
from kestrel.counting.custom import rule
from kestrel.counting.definition import Counter, supports_all
from kestrel.counting.epoch import Epoch, Exemption, Rules
from kestrel.counting.rules import Definition
from kestrel.counting.versions import version
from kestrel.errors import Unavailable
from kestrel.settings import END_OF_TIME
from tests.counting.traffic import columns_of, event


@rule("silent", fields={"user": str})
def silent(events):
    time.sleep(3600)


@rule("forbidden", fields={"user": str})
def forbidden(events, case):
    pytest.fail(f"a suspended rule was called, in {case}")


def test_it_is_given_up_only_for_events_that_cannot_be_refused(monkeypatch):
    monkeypatch.setattr(screening, "_sandbox", sandbox.Sandbox())
    monkeypatch.setattr(limits, "RULE_OPEN_S", 0.1)
    monkeypatch.setattr(sandbox, "HUNG_S", 3600.0)
    trial = Epoch(2, Rules(custom={"silent": {}})), columns_of([event()]), 0, END_OF_TIME, 40
    with pytest.raises(Unavailable, match="took too long, whatever the event"):
        screening.screen(*trial)
    monkeypatch.setattr(sandbox, "_fork", lambda: pytest.fail("the next job waited for it again"))
    (finding,) = screening.screen(*trial, are_saved=True)
    assert isinstance(finding, screening.Hopeless) and finding.records is None


@rule("always_exits", fields={"user": str})
def always_exits(events):
    os._exit(1)


@version(SOUND := 549)
class Sound(Definition):
    pass


def test_a_sound_definition_is_not_given_up_with_it(monkeypatch):
    monkeypatch.setattr(screening, "_sandbox", box := sandbox.Sandbox())
    epoch = Epoch(2, Rules(custom={"always_exits": {}}), SOUND)
    try:
        findings = screening.screen(epoch, columns_of([event()]), 0, END_OF_TIME, 40, are_saved=True)
    finally:
        box._end_child()
    assert [each.rule for each in findings] == ["always_exits"]


def counts_under(epoch):
    (counter := Counter()).add(columns_of([event()]), [(0, epoch)])
    return len(counter.table())


@pytest.mark.parametrize("use", [counts_under, lambda epoch: supports_all([epoch])], ids=["worker", "node"])
@pytest.mark.parametrize("undoes", [False, True])
def test_a_process_that_first_meets_it_once_it_is_suspended_never_calls_it(request, undoes, use):
    rules = Rules(custom={"forbidden": {"case": request.node.name}})
    exempt = (Exemption("forbidden", 0, 2**62, 0, END_OF_TIME),)
    earlier = ((END_OF_TIME - 1, Epoch(2, rules)),)
    assert use(Epoch(3, earlier=earlier, exempt=exempt) if undoes else Epoch(2, rules, exempt=exempt))
