"""Named histories tell a log's present entries from those that it had at the same positions before it went back."""

import random
from types import SimpleNamespace

import pytest

from kestrel.errors import Conflict
from kestrel.log.entry import Entry
from kestrel.log.timing import Now
from kestrel.partition import receipts
from kestrel.partition.claims import Claim, losses
from kestrel.partition.naming import Naming
from kestrel.partition.submit import Archived
from kestrel.settings import Settings
from kestrel.timeline import histories
from kestrel.timeline.absences import Absence
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Begun, Level, encode_record
from kestrel.timeline.stripes import Stripe
from kestrel.timeline.timeline import Timeline

T = 1_799_064_000_000
STRIPE = 1024
FIRST, SECOND, THIRD = histories.NAMES[:3]


def grown(*steps, level=8):
    """A step is a record, so many events, or 0 for a tick. Log time stands still, so no pause shows a loss."""
    timeline = Timeline(Settings(), level)
    for step in steps:
        events, payload = (step, b"") if isinstance(step, int) else (0, encode_record(step))
        timeline.apply(Entry(timeline.position + 1, events or 1, T, events > 0, payload))
    return timeline


def claim_of(timeline, log=0):
    return Claim(log, timeline.position, T, timeline.run)


def going_back(dice):
    """Yields the steps so far, and whether the last one has events. Each new leader starts from some earlier point."""
    steps = [Begun(FIRST, 0)]
    for name in dice.sample(histories.NAMES, 8):
        steps = steps[: dice.choice([len(steps), dice.randint(1, len(steps))])]
        for step in *[0] * dice.randint(0, 20), Begun(name, 0), *dice.choices([0, 1, 30], k=dice.randint(0, 6)):
            yield (steps := [*steps, step]), isinstance(step, int) and step > 0


@pytest.mark.parametrize("seed", range(30))
def test_exactly_the_claims_of_a_discarded_history_are_lost(seed):
    """Bug 2010. The stripe's home has heard of every step, also of those that were then discarded."""
    home, claims = grown(0), {}
    home.spread.stripes.append(stripe := Stripe(STRIPE, 0))
    for steps, has_events in going_back(random.Random(seed)):
        log = grown(*steps)
        if has_events:
            claims[claim_of(log)] = steps
        reported = histories.in_stretch(log.histories, min(stripe.gathered, log.position - 1), log.position)
        histories.go_on(home.spread.histories.setdefault(STRIPE, []), reported)
        stripe.gathered = log.position
    expected = [own == steps[: len(own)] for own in claims.values()]
    assert [loss is None for loss in losses(Timeline.restore(log.snapshot()), claims)] == expected
    of_stripe = [Claim(STRIPE, each.position, each.time, each.run) for each in claims]
    assert [loss is None for loss in losses(Timeline.restore(home.snapshot()), of_stripe)] == expected


def test_a_stretch_names_only_the_events_that_it_reaches():
    named = grown(Begun(FIRST, 0), 10, Begun(SECOND, 0), 10, 10, 0, 0).histories
    ends = [[(each.name, each.through) for each in histories.in_stretch(named, *span)] for span in [(0, 22), (32, 34)]]
    assert ends == [[(FIRST, 11), (SECOND, 22)], [(SECOND, 32)]]


def test_marks_from_before_the_first_name_are_judged_by_their_pauses():
    kept, lost = (claim_of(grown(*steps, level=7)) for steps in ([5], [5, 20]))
    timeline = grown(5, Level(8), Begun(FIRST, 0), 100, level=7)
    assert [loss is None for loss in losses(timeline, [kept, lost, claim_of(timeline)])] == [True, False, True]


def test_a_loss_that_was_accepted_before_the_upgrade_loses_no_mark_then():
    timeline = grown(5, level=7)
    claim, file = claim_of(timeline), FileRef("0/lost.parquet", "archive", 1, b"", 1, 0, 1)
    timeline.absent[file.name] = Absence(file, 0, 1, held=(5,), accepted=True)
    for record in Level(8), Begun(FIRST, 0):
        timeline.apply(Entry(timeline.position + 1, 1, T, False, encode_record(record)))
    assert len(timeline.forfeits) == 1 and losses(timeline, [claim]) == [None]


def test_a_forgotten_history_is_taken_to_be_lost_and_raises_no_alarm(monkeypatch):
    monkeypatch.setattr(histories, "MOST", 2)
    steps = Begun(FIRST, 0), 5, Begun(SECOND, 0), 5, Begun(THIRD, 0), 5
    forgotten, remembered = losses(grown(*steps), [claim_of(grown(*steps[:2])), claim_of(grown(*steps[:4]))])
    assert not forgotten.is_certain and remembered is None


@pytest.mark.parametrize("later", [[], [0] * 200, [Begun(SECOND, 0), 200]], ids=["nothing", "ticks", "events"])
def test_a_receipt_of_a_discarded_history_is_refused(later):
    """Bugs 2012 and 2013."""
    timeline = grown(Begun(FIRST, 0), 5, *later)
    timeline.archived = timeline.position
    assert receipts.archived(timeline, Archived(0, 6, run=FIRST)) >= 6
    with pytest.raises(Conflict, match="send them again"):
        receipts.archived(timeline, Archived(0, 100, run=FIRST))


@pytest.mark.parametrize(
    ("monotonic", "wall_ms", "is_same_leader", "is_new"),
    [(0.5, 500, True, False), (0.5, 500, False, True), (2, 0, True, True), (0, 2000, True, True)],
    ids=["running on", "another term", "suspended", "back from a snapshot"],
)
def test_when_a_leader_begins_a_history(monotonic, wall_ms, is_same_leader, is_new):
    timeline, began = grown(0), Now(0, T)

    def append(now, time, payload):
        timeline.apply(entry := Entry(timeline.position + 1, 1, time, False, payload))
        return entry

    first, second = (SimpleNamespace(append=append, stamp=lambda now: T) for _ in range(2))
    (naming := Naming(began)).precede_events(first, began, timeline)
    name, later = timeline.run, Now(monotonic, T + wall_ms)
    naming.look(later)
    naming.precede_events(first if is_same_leader else second, later, timeline)
    assert name in histories.NAMES and (timeline.run != name) == is_new
