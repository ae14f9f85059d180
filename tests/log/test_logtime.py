from random import Random

import pytest

from kestrel.log.logtime import HALTING, LEAP_MS, ClockMonitor, Doubt, Face, Sample, read_clocks
from kestrel.log.timing import Now

TRUE = 1_800_000_000_000
WRONG = 300_000
HOUR = 3_600_000
DAY = 24 * HOUR


def reading(own, *others, since=0.0):
    samples = [Sample(TRUE + offset, 100.0, 100.0) for offset in others]
    return read_clocks(Now(100.0 + since, TRUE + int(since * 1000) + own), samples)


@pytest.mark.parametrize("offsets", [(WRONG, 0, 0), (-WRONG, 0, 0), (0, WRONG, 0), (0, 0, -WRONG)])
def test_one_wrong_clock_of_three_is_outvoted(offsets):
    assert reading(*offsets) == (TRUE, TRUE)


@pytest.mark.parametrize("offsets", [(WRONG, 0), (-WRONG, 0), (0, WRONG), (0, -WRONG), (0, WRONG, 2 * WRONG)])
def test_when_no_two_agree_the_reading_says_so(offsets):
    assert not reading(*offsets).agreed


@pytest.mark.parametrize("offsets", [(WRONG, 0), (-WRONG, 0), (0, WRONG), (0, -WRONG)])
def test_two_clocks_bracket_the_true_time(offsets):
    earliest, latest = reading(*offsets)
    assert earliest <= TRUE <= latest


def test_time_goes_on_while_no_peer_answers():
    assert reading(-WRONG, 0, 0, since=60.0).latest == TRUE + 60_000


def test_an_answer_that_waited_through_a_pause_hides_no_age():
    waited = [Sample(TRUE, asked=100.0, answered=105.0)] * 2
    assert read_clocks(Now(105.0, TRUE + 5000 - WRONG), waited).latest == TRUE + 5000


def test_a_leader_whose_two_clocks_jump_together_is_outvoted():
    heard = [Sample(TRUE, 100.0, 100.0)] * 2
    assert read_clocks(Now(100.0 + DAY / 1000, TRUE + DAY), heard).earliest == TRUE


def test_a_slow_answer_still_moves_time_on():
    kept = Sample(TRUE + 3000, asked=101.0, answered=103.0).after(Sample(TRUE, 100.0, 100.0))
    assert read_clocks(Now(103.0, TRUE + 3000), [kept, kept]) == (TRUE + 3000, TRUE + 3000)


class Trio:
    """Three replicas' clocks, of which the first leads. They start `down_ms` after the log's last entry.

    With `has_client`, a client whose clock is right keeps stating it.
    """

    def __init__(self, down_ms=0, trusted=False, has_client=True):
        self.has_client = has_client
        self.log_time, self.true = TRUE, TRUE + down_ms
        self.wall, self.monotonic, self.asleep = [0, 0, 0], [0, 0, 0], 0.0
        self.trusted = [0, 0, self.true if trusted else 0]
        self.watches = [ClockMonitor(self.now(index)) for index in range(3)]

    def now(self, index):
        monotonic = (self.true - TRUE + self.monotonic[index]) / 1000 - self.asleep
        return Now(monotonic, self.true + self.wall[index], self.asleep, self.trusted[index])

    def run(self, seconds, at_once=False):
        """The doubts that were met."""
        doubts = set()
        for _ in range(2 * seconds + at_once):
            self.true += 500 * (not at_once)
            now, faces = self.now(0), [self.watches[index].face(self.now(index), self.log_time) for index in (1, 2)]
            peers = [(Sample(face.wall_ms, now.monotonic, now.monotonic), face) for face in faces]
            if self.has_client and (senders := self.watches[0].senders) and abs(self.wall[0]) <= LEAP_MS:
                senders.agreed_ms = self.true
            self.log_time, _, doubt = self.watches[0].date(now, self.log_time, peers)
            doubts.add(doubt)
        return doubts


@pytest.mark.parametrize("jump", [HOUR, DAY, 365 * DAY])
@pytest.mark.parametrize("which", [(1, 1, 0), (0, 1, 1), (1, 1, 1)])
@pytest.mark.parametrize("monotonic_too", [False, True])
def test_a_jump_of_most_clocks_is_not_followed(jump, which, monotonic_too):
    trio = Trio()
    trio.run(2)
    stood = trio.log_time
    trio.wall = [jump * each for each in which]
    trio.monotonic = [offset * monotonic_too for offset in trio.wall]
    like_a_pause = monotonic_too and all(which) and jump < 7 * DAY
    assert trio.run(8 if like_a_pause else 500) <= HALTING
    assert trio.log_time == stood
    trio.wall = [0, 0, 0]
    assert trio.run(1) == {None}
    assert trio.log_time == trio.true


@pytest.mark.parametrize("index", range(3))
@pytest.mark.parametrize("jump", [DAY, -DAY])
def test_one_clock_that_jumps_and_returns_causes_no_doubt(index, jump):
    trio = Trio()
    for trio.wall[index] in jump, 0:
        assert trio.run(30) == {None}
        assert trio.log_time == trio.true


def test_a_step_that_lasts_is_followed_after_as_long_as_it_is():
    trio = Trio()
    trio.wall = [60_000] * 3
    assert trio.run(50) == {Doubt.STEPPED}
    trio.run(10)
    assert trio.log_time == trio.true + 60_000


def test_clocks_that_go_back_are_doubted_until_they_return():
    trio = Trio()
    trio.wall = [-DAY] * 3
    assert trio.run(100) == {Doubt.BEHIND}
    trio.wall = [0, 0, 0]
    assert trio.run(1) == {None}


def test_a_suspended_machine_comes_back_by_itself():
    trio = Trio()
    trio.true, trio.asleep = trio.true + DAY, DAY / 1000
    assert trio.run(11) == {Doubt.LEAP, None}
    assert trio.log_time == trio.true


@pytest.mark.parametrize(
    ("down_ms", "trusted", "doubts"),
    [
        (300_000, False, {None}),
        (6 * DAY, False, {Doubt.LEAP, None}),
        (8 * DAY, False, {Doubt.LONG_GAP}),
        (8 * DAY, True, {None}),
    ],
)
def test_downtime_is_believed_up_to_seven_days_or_on_an_operators_word(down_ms, trusted, doubts):
    assert Trio(down_ms, trusted).run(60) == doubts


def test_an_operators_word_does_not_cover_a_later_jump():
    trio = Trio(8 * DAY, trusted=True)
    trio.run(1)
    trio.wall = trio.monotonic = [365 * DAY] * 3
    assert trio.run(60) == {Doubt.LONG_GAP}


@pytest.mark.parametrize("down_ms", [0, 60_000, 2 * HOUR])
@pytest.mark.parametrize("behind", [3 * HOUR, 50 * 365 * DAY])
def test_clocks_that_booted_behind_the_log_can_be_set_right(down_ms, behind):
    trio = Trio(down_ms)
    trio.wall = [-behind] * 3
    trio.watches = [ClockMonitor(trio.now(index)) for index in range(3)]
    assert trio.run(100) == {Doubt.BEHIND}
    trio.wall = [0, 0, 0]
    assert trio.run(11) <= {Doubt.LEAP, None}
    assert trio.log_time == trio.true
    trio.wall = [HOUR] * 3
    assert trio.run(30) == {Doubt.STEPPED}


@pytest.mark.parametrize(("then", "doubts"), [(0, {None}), (DAY, {Doubt.STEPPED})])
def test_clocks_that_booted_a_little_behind_may_only_step_a_little(then, doubts):
    trio = Trio()
    trio.wall = [-120_000] * 3
    trio.watches = [ClockMonitor(trio.now(index)) for index in range(3)]
    assert trio.run(30) == {Doubt.BEHIND}
    trio.wall = [then] * 3
    assert trio.run(30) == doubts


def test_clocks_that_went_back_while_running_are_still_doubted_if_they_overshoot():
    trio = Trio()
    trio.wall = [-DAY] * 3
    trio.run(30)
    trio.wall = [HOUR] * 3
    assert trio.run(30) == {Doubt.STEPPED}


@pytest.mark.parametrize(("own", "other"), [(-30 * DAY, 0), (0, -30 * DAY), (0, 30 * DAY)])
def test_a_log_takes_no_first_time_from_two_clocks_that_are_far_apart(own, other):
    watch = ClockMonitor(now := Now(0, TRUE + own))
    first, second = ((Sample(TRUE + offset, 0, 0), Face(TRUE + offset)) for offset in (other, 0))
    assert watch.date(now, 0, [first]) == (0, TRUE + max(own, other), Doubt.SPLIT)
    assert watch.date(now, 0, [first, second]) == (TRUE, TRUE, None)


@pytest.mark.parametrize("index", range(3))
@pytest.mark.parametrize(("at_boot", "then"), [(-3 * HOUR, 0), (0, 365 * DAY)])
def test_one_clock_that_steps_just_after_real_downtime_holds_nothing_up(index, at_boot, then):
    trio = Trio(5 * HOUR)
    trio.wall[index] = at_boot
    trio.watches = [ClockMonitor(trio.now(each)) for each in range(3)]
    trio.run(2)
    trio.wall[index] = then
    assert trio.run(10) == {Doubt.LEAP, None}


@pytest.mark.parametrize("way_out", ["an hour", "a sender that agrees", "an operator's word"])
def test_a_sender_with_a_slow_clock_holds_up_real_downtime_only_so_long(way_out):
    trio = Trio(3 * HOUR)

    def send(seconds, behind=2 * HOUR):
        for _ in range(seconds):
            doubts = trio.run(1)
            if senders := trio.watches[0].senders:
                senders.hear(trio.true - behind, trio.now(0))
        return doubts

    assert send(100) == {Doubt.SENDERS_DIFFER}
    if way_out == "an hour":
        send(3500)
    elif way_out == "a sender that agrees":
        send(1, behind=0)
    else:
        trio.trusted[1] = trio.true
    assert send(2) == {None}


@pytest.mark.parametrize("way_out", ["the store is set right", "a sender that agrees", "an operator's word"])
def test_a_store_whose_clocks_are_behind_holds_up_a_leap(way_out):
    trio = Trio(3 * HOUR)
    trio.run(1)
    trio.watches[0].hear_store(trio.true - 2 * HOUR, trio.now(0))
    assert trio.run(4000) == {Doubt.STORE_DIFFERS}
    if way_out == "the store is set right":
        trio.watches[0].hear_store(trio.true, trio.now(0))
    elif way_out == "a sender that agrees":
        trio.watches[0].senders.hear(trio.true, trio.now(0))
    else:
        trio.trusted[1] = trio.true
    assert trio.run(2) == {None}


def test_other_partitions_senders_hold_up_a_leap_only_while_they_are_heard_of():
    trio = Trio(3 * HOUR)
    trio.run(1)
    for _ in range(9):
        trio.watches[0].senders.hear_of_others(TRUE, trio.now(0))
        assert trio.run(1) == {Doubt.LEAP}
    for _ in range(30):
        trio.watches[0].senders.hear_of_others(TRUE, trio.now(0))
        assert trio.run(1) == {Doubt.SENDERS_DIFFER}
    assert trio.run(10) == {Doubt.SENDERS_DIFFER, None}


def test_an_event_from_beyond_the_wrong_clocks_overrules_nothing():
    trio = Trio(3 * HOUR)
    trio.run(1)
    trio.watches[0].hear_store(trio.true - 2 * HOUR, trio.now(0))
    trio.watches[0].senders.hear(trio.true + 5 * HOUR, trio.now(0))
    assert trio.run(60) == {Doubt.STORE_DIFFERS}


@pytest.mark.parametrize("gap", [11 * 60_000, 3 * DAY])
@pytest.mark.parametrize("way_out", ["an event", "a client's clock", "an operator's word"])
def test_a_gap_that_nobody_confirms_is_not_believed(gap, way_out):
    """Bug 1022. The store's clocks don't count, since they often are the nodes' own."""
    trio = Trio(gap, has_client=False)
    trio.run(1)
    trio.watches[0].hear_store(trio.true, trio.now(0))
    assert trio.run(4000) == {Doubt.LEAP, Doubt.UNCONFIRMED}
    assert trio.log_time == TRUE
    if way_out == "an event":
        trio.watches[0].senders.hear(trio.true, trio.now(0))
    elif way_out == "a client's clock":
        trio.has_client = True
    else:
        trio.trusted[1] = trio.true
    assert trio.run(1) == {None}
    assert trio.log_time == trio.true


def test_waiting_for_a_client_does_not_make_a_gap_too_long():
    trio = Trio(7 * DAY - 60_000, has_client=False)
    assert trio.run(200) == {Doubt.LEAP, Doubt.UNCONFIRMED}
    trio.has_client = True
    assert trio.run(1) == {None}


def test_log_time_follows_a_backlog_through_a_gap():
    trio = Trio(9 * HOUR, has_client=False)
    trio.run(11)
    for hours in range(1, 9):
        trio.watches[0].senders.hear(TRUE + hours * HOUR, trio.now(0))
        assert trio.run(6 if hours == 1 else 1) == {Doubt.UNCONFIRMED}  # At first, paces get time to show.
        assert trio.log_time == TRUE + hours * HOUR


def test_wrong_clocks_are_not_believed_when_their_senders_have_been_heeded_for_an_hour():
    trio = Trio()
    trio.wall = [3 * DAY] * 3
    trio.watches = [ClockMonitor(trio.now(index)) for index in range(3)]
    for _ in range(3700):
        doubts = trio.run(1)
        assert trio.log_time <= trio.true
        trio.watches[0].senders.hear(trio.true, trio.now(0))
    assert doubts == {Doubt.UNCONFIRMED} and trio.true - trio.log_time <= 1000
    trio.wall = [0, 0, 0]
    assert trio.run(1) == {None}


AHEAD = 120_000


def offer(trio, time_ms):
    """Whether an event of that time is taken, as a leader decides it."""
    senders = trio.watches[0].senders
    senders.ahead_ms = AHEAD
    if time_ms > trio.log_time:
        senders.hear(time_ms, trio.now(0))
    return trio.run(0, at_once=True).isdisjoint(HALTING) and time_ms <= trio.log_time + AHEAD


@pytest.mark.parametrize("speed", [1, 1.4, 2, 10])
@pytest.mark.parametrize("seed", range(3))
def test_a_crowds_backlog_is_never_refused_whatever_its_pace(seed, speed):
    """Bug 2021. Each sender sends its oldest events first."""
    random, trio = Random(seed), Trio(9 * HOUR, has_client=False)
    trio.run(11)
    times = sorted(TRUE + random.randrange(20_000) for _ in range(30))
    for _ in range(150):
        trio.run(1)
        times = [time + int(1000 * speed * random.uniform(0.5, 1.5)) for time in times]
        assert all(offer(trio, time) for time in random.sample(times, len(times)))


@pytest.mark.parametrize("is_beside_others", [False, True])
def test_one_fast_sender_closes_nothing_under_wrong_clocks(is_beside_others):
    trio = Trio(has_client=False)
    trio.wall = [3 * DAY] * 3
    trio.watches = [ClockMonitor(trio.now(index)) for index in range(3)]
    for second in range(300):
        trio.run(1)
        if not is_beside_others:
            trio.watches[0].senders.hear_of_others(trio.true, trio.now(0))
        assert not offer(trio, trio.true + HOUR)
        if is_beside_others or second % 100 == 99:
            assert offer(trio, trio.true) or second <= 10
        assert trio.log_time <= trio.true


@pytest.mark.parametrize("resends", [False, True])
@pytest.mark.parametrize("begins_s", [0, 60])
@pytest.mark.parametrize("fast_ms", [200_000, 840_000])
def test_a_fast_senders_trail_closes_nothing_once_the_right_time_has_reached_it(fast_ms, begins_s, resends):
    """Bug 2260. The senders may also come only after the probation."""
    trio, refused = Trio(has_client=False), []
    trio.wall = [3 * HOUR] * 3
    trio.watches = [ClockMonitor(trio.now(index)) for index in range(3)]
    trio.run(begins_s)
    for second in range(fast_ms // 1000 + 60):
        trio.run(1)
        assert offer(trio, trio.true) or second <= 10
        refused.append(trio.true + fast_ms)
        for time in refused[:: max(1, len(refused) // 100)] if resends and second % 10 == 0 else ():
            offer(trio, time)
        assert not offer(trio, refused[-1]) and trio.log_time <= trio.true
