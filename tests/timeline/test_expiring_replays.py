"""A staged replay keeps its counts of minutes that expire, so that invoices get the credit that its preview gave."""

import pytest
from msgspec.structs import replace

from kestrel.billing.filing import plan_filing
from kestrel.counting.epoch import Epoch
from kestrel.epochs.orders import Order
from kestrel.epochs.retention import forgone_until, is_falling_behind, is_paused
from kestrel.timeline import records
from kestrel.timeline.files import FileRef
from tests.timeline.test_timeline import NOW, Script, block

START = NOW - 1000


def outlasting(books=True, state="staged"):
    """Its first minutes are older than retention."""
    script = Script()
    if books:
        script.write(records.Book("a1", 0, "rates", b"x"))
    if state != "ordered":
        script.write(records.BeginEpoch(Epoch(2), START))
    if state == "staged":
        assert script.stage(files=(block("0/staged", 2, START),))
    script.minute += 700
    for _ in range(2):
        script.next_minute()
        assert script.close()
    return script


def archive_a_late_event(script):
    script.write()
    last = script.timeline.position
    file = FileRef("0/late", "archive", 1, b"", 1, START, START + 1, last, last)
    assert script.cutover(last, script.timeline.exact_until, files=(file,))


def expire(script):
    assert script.write(records.Expire(START + 10, overtakes=True, spares=True))


def test_expired_minutes_are_not_filed_until_the_replay_has_switched_them():
    timeline = (script := outlasting()).timeline
    expire(script)
    assert timeline.replay.start == START and "0/staged" in timeline.files
    assert plan_filing(timeline, 0) is None or plan_filing(timeline, 0).until <= START
    assert not script.write(records.Filed((), (), {}, START + 10, START + 10))

    assert script.write(records.Prepare(Epoch(2))) and script.write(records.Enforce(2))
    assert script.stage() and script.write(records.Switch(2))
    assert timeline.epoch_of(START).layer == 2 and plan_filing(timeline, 0).until == START + 10
    assert script.write(records.Filed((), (), {}, START + 10, START + 10))


@pytest.mark.parametrize("catches_up", [False, True])
def test_a_replay_keeps_no_minute_whose_late_events_it_has_not_counted(catches_up):
    timeline = (script := outlasting()).timeline
    archive_a_late_event(script)
    assert is_falling_behind(timeline, timeline.replay)
    if catches_up:
        assert script.stage(final_until=timeline.expirable()) and not is_falling_behind(timeline, timeline.replay)
    expire(script)
    assert timeline.replay.start == (START if catches_up else START + 10)
    assert timeline.replay.forgone_until == (0 if catches_up else START + 10)


@pytest.mark.parametrize("counts", ["none", "served", "filed"])
@pytest.mark.parametrize("state", ["ordered", "in its first round"])
def test_an_activation_hears_of_minutes_that_expired_before_they_were_staged(state, counts):
    timeline = (script := outlasting(state=state)).timeline
    if counts != "none":
        script.write()
        assert script.cutover(timeline.position, timeline.exact_until, files=(block("0/served", 1, START),))
    expire(script)
    if counts == "filed":
        assert script.write(records.Filed((), (), {}, START + 10, START + 10))
    assert forgone_until(timeline, 2, START) == (0 if counts == "none" else START + 10)
    assert forgone_until(timeline, 2, START + 10) == 0


def test_a_pause_yields_to_the_round_that_keeps_the_oldest_minutes():
    timeline, order = (script := outlasting()).timeline, Order(Epoch(2), START, paused=True)
    archive_a_late_event(script)
    assert not is_paused(order, timeline, timeline.replay)
    assert script.stage(final_until=timeline.expirable()) and is_paused(order, timeline, timeline.replay)


@pytest.mark.parametrize("ending", [records.Cancel(2), records.Forgo(2)])
def test_filing_goes_on_once_the_replay_gives_those_minutes_up(ending):
    expire(script := outlasting())
    assert script.write(ending) and plan_filing(script.timeline, 0).until == START + 10


def test_without_invoices_or_in_an_earlier_log_the_minutes_expire():
    expire(script := outlasting(books=False))
    assert script.timeline.replay.start == START + 10
    assert (script := outlasting()).write(records.Expire(START + 10, overtakes=True))
    assert script.timeline.replay.start == START + 10


def test_raw_records_do_not_expire_under_a_staged_block_with_one_copy():
    timeline = (script := outlasting()).timeline
    timeline.files["0/staged"] = replace(timeline.files["0/staged"], holders=("n0",))
    assert not script.write(records.Expire(START + 10, overtakes=True, spares=True))
    timeline.files["0/staged"] = replace(timeline.files["0/staged"], holders=("n0", "n1"))
    expire(script)
