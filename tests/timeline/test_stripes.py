"""A spread home's records, in the orders and at the moments that random runs seldom reach."""

import pytest
from msgspec.structs import replace

from kestrel.cluster import layouts
from kestrel.counting.epoch import Epoch
from kestrel.errors import Conflict, Unavailable
from kestrel.log.entry import Entry
from kestrel.partition import receipts
from kestrel.partition.submit import Archived
from kestrel.settings import END_OF_TIME, MINUTE_MS, Change, Settings
from kestrel.timeline import records
from kestrel.timeline.stripes import Stretch
from kestrel.timeline.timeline import Timeline

SETTINGS = Settings(1, lateness_ms=0, retention_ms=10 * MINUTE_MS)


class Home:
    def __init__(self):
        self.timeline, self.time = Timeline(SETTINGS), 1000 * MINUTE_MS + 30_000

    def write(self, record, positions=1):
        entry = Entry(self.timeline.position + 1, positions, self.time, False, records.readable(record, 7))
        return self.timeline.apply(entry) is not None

    def gathered(self, events=0, **fields):
        spread = self.timeline.spread
        fields["barrier"] = spread.announced.position if spread.announced else 0
        added = [(seat.stripe, 0 if seat.is_retiring else events) for seat in spread.seats()]
        stretches = (
            Stretch(each.number, each.gathered, max(each.planned, each.gathered) + count, count, **fields)
            for each, count in added
        )
        return records.Gathered(self.timeline.counting_basis(), tuple(stretches), self.time, b"", b"")

    def gather(self, events=0):
        return self.write(self.gathered(events), 1 + events * len(self.timeline.spread.stripes))

    def pass_barrier(self):
        assert self.write(records.Announced()) and self.gather() and self.write(records.Passed())

    def cut_over(self, through, until=0):
        timeline = self.timeline
        until = until or timeline.exact_until
        return self.write(records.Cutover(timeline.archived, through, self.time, until, timeline.switched))

    def step(self):
        timeline = self.timeline
        through = min(timeline.position, timeline.spread.archiving.until)
        closing = next((each for each in timeline.closings if each.through <= through), None)
        assert self.cut_over(closing.through, closing.until) if closing else self.cut_over(through)

    def resize(self, *stripes):
        assert self.write(self.drain(*stripes))
        while self.timeline.spread.retiring:
            self.step()

    def drain(self, *stripes):
        assert self.write(records.Planned(stripes))
        plan = self.timeline.position
        assert self.write(records.Drained(plan))
        if self.timeline.spread.stripes:
            self.pass_barrier()
        return records.Opened(plan)


@pytest.fixture
def home():
    home = Home()
    home.resize(1024)
    return home


def test_stripes_that_open_after_a_closing_fell_due_begin_with_that_window_open(home):
    opened = home.drain(2048)
    home.time += MINUTE_MS
    assert home.write(opened)
    assert home.timeline.spread.barrier.closed_until == home.timeline.closed_until == 1000
    home.pass_barrier()
    assert home.timeline.closed_until == 1001


def test_replaced_stripes_end_in_order_and_only_once_their_events_are_archived(home):
    spread = home.timeline.spread
    for stripes in (2048, 3072), (4096,):
        assert home.gather(5) and home.write(home.drain(*stripes))
    assert home.gather(5)
    for era in list(spread.retiring):
        receipt = Archived(number := era.stripes[-1].number, era.stripes[-1].gathered)
        assert not layouts.of_timeline(home.timeline).has_ended(number)
        assert receipts.archived(home.timeline, receipt) < receipt.position
        assert not home.cut_over(era.until + 1) and home.cut_over(era.until)
        assert layouts.of_timeline(home.timeline).has_ended(number)
        assert receipts.archived(home.timeline, receipt) == receipt.position
    assert spread.stripes[0].archived == 0


def test_a_home_takes_impressions_again_only_once_no_stripe_holds_any(home):
    assert home.gather(5) and home.write(home.drain(2048)) and home.gather(5)
    opened = home.drain()
    for _ in range(2):
        assert not home.write(opened)
        home.step()
    assert home.write(opened)


def test_a_restore_gives_up_what_retiring_stripes_hold(home):
    assert home.gather(5)
    receipt, restored = Archived(1024, home.timeline.spread.stripes[0].gathered), Home()
    assert home.write(home.drain(2048))
    assert restored.write(records.Restore(home.timeline.snapshot().state), 10**9)
    assert not restored.timeline.spread.seats()
    with pytest.raises(Conflict, match="send them again"):
        receipts.archived(restored.timeline, receipt)


def test_a_round_is_void_if_it_is_repeated_or_was_counted_before_the_rules_changed(home):
    first = home.gathered(5)
    assert home.write(first, 6) and not home.write(first, 6)
    second = home.gathered(5)
    assert home.write(records.Prepare(Epoch(2))) and not home.write(second, 6)
    assert [each.events for each in home.timeline.spread.rounds] == [5]


def test_new_rules_wait_until_the_stripes_events_are_all_counted_under_them(home):
    spread = home.timeline.spread
    assert home.write(records.Prepare(Epoch(2))) and not home.write(records.Enforce(2))
    outdated = records.Recounted(True, spread.pending, END_OF_TIME, b"")
    assert home.write(replace(home.gathered(1), pending=None), 2)
    assert not home.write(outdated) and not home.write(records.Enforce(2))
    assert home.write(replace(outdated, tally=spread.pending)) and home.gather(1) and home.write(records.Enforce(2))


def test_nothing_expires_that_a_stripe_may_still_admit(home):
    home.time += 5 * MINUTE_MS
    assert home.gather()
    home.step()
    assert home.timeline.expirable() == 990
    home.pass_barrier()
    assert home.timeline.expirable() == 990
    home.step()
    assert home.timeline.expirable() == 995


def test_a_stripes_number_is_never_planned_twice(home):
    assert not home.write(records.Planned((1024,)))


def test_a_restore_ends_the_stripes_and_only_archived_receipts_outlive_it(home):
    assert home.gather(5)
    home.step()
    assert home.gather(5)
    stripe, restored = home.timeline.spread.stripes[0], Home()
    assert restored.write(records.Restore(home.timeline.snapshot().state), 10**9)
    assert not restored.timeline.spread.stripes
    with pytest.raises(Unavailable, match="counted again"):
        restored.timeline.check_counted(1000, 1001)
    restored.resize(2048)
    assert restored.gather(50)
    restored.step()
    assert receipts.archived(restored.timeline, Archived(1024, stripe.archived)) == stripe.archived
    # The backed-up cluster may have gone on to use the number 2048 too.
    for lost in Archived(1024, stripe.gathered), Archived(2048, home.timeline.position + 20):
        with pytest.raises(Conflict, match="send them again"):
            receipts.archived(restored.timeline, lost)


def test_settings_that_change_while_stripes_stop_count_from_the_opening(home):
    assert home.write(records.Planned((2048,)))
    plan = home.timeline.position
    assert home.write(records.Drained(plan)) and home.write(records.Announced())
    assert home.write(records.Configure(Change(1, 0, 5 * MINUTE_MS, 0)))
    assert home.gather(events=3)
    under_old_settings = home.timeline.position
    assert home.write(records.Passed()) and home.write(records.Opened(plan))
    assert home.timeline.configured > under_old_settings
