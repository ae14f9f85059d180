"""How many logs a partition gets, and what a log is taken to cost."""

import random
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from kestrel.cluster.layouts import WISHES, Layout
from kestrel.cluster.reports import NodeReport, PartitionReport
from kestrel.control.effort import FOLLOWER, LEADER, Efforts, FreeCores, Usage, Work
from kestrel.control.messages import CheckIn
from kestrel.control.spreading import Spreader, is_held_up_by_load
from kestrel.limits import MIB
from kestrel.load.spreading import FALL_AFTER_S, Demand, most_logs
from kestrel.log.route import Route
from kestrel.timeline.stripes import stripe_number
from tests.control.test_roster import roster_of

TICK_S = 0.25


def changes(*phases, most=24, overhead=0.0, noise=0.0):
    """Each phase is seconds and cores. `overhead` is what each stripe adds. Gives each change's second and logs."""
    demand, logs, found, now, chance = Demand(), 1, [], 0.0, random.Random(1)
    for seconds, cores in phases:
        for _ in range(round(seconds / TICK_S)):
            now += TICK_S
            demand.observe(logs, (cores + overhead * logs * (logs > 1)) * chance.uniform(1 - noise, 1 + noise), now)
            if logs != (logs := demand.logs(logs, most, now)):
                found.append((now, logs))
                demand.hold(now)
    return found


def test_a_flood_gets_all_its_logs_within_two_seconds_and_in_one_change():
    ((second, logs),) = changes((60, 0.3), (600, 3))
    assert second <= 62 and 8 <= logs <= 9


def test_a_change_between_two_waves_of_refusals_is_sized_for_the_waves():
    assert [logs for _, logs in changes((60, 0.3), (0.75, 3), (4, 0.8))] == [6]


def test_a_small_excess_must_last_and_a_burst_changes_nothing():
    assert not changes((60, 0.55), (2, 1), (60, 0.55))
    ((second, logs),) = changes((60, 0.66))
    assert second > 20 and logs == 2


def test_logs_go_only_after_a_long_quiet_and_enough_stay_for_its_busiest_moment():
    (_, many), (second, few) = changes((60, 3), (200, 0.3), (100, 1), (1000, 0.5))
    assert many >= 8 and few == 3 and 60 + FALL_AFTER_S < second < 90 + FALL_AFTER_S


@pytest.mark.parametrize("cores", [0.2, 0.36, 0.55, 0.6, 0.65, 0.8, 1.3, 4])
def test_a_steady_load_causes_one_change_at_most_despite_noise_and_the_cost_of_spreading(cores):
    assert len(changes((3600, cores), overhead=0.1, noise=0.5)) <= 1


def test_peaks_that_keep_returning_soon_keep_their_logs():
    assert [logs > 1 for _, logs in changes(*[(60, 2), (1500, 0.1)] * 8)] == [True, False, True, False, True]


def test_a_partition_gets_logs_only_where_nodes_have_room_and_loses_none_with_a_node():
    assert Story(nodes=3).run(60, 3, 0) == [1, 1] and most_logs(1, 1.0, nodes=12, nodes_with_room=0) == 1
    assert most_logs(1, 1 / 6, nodes=6, nodes_with_room=6) == most_logs(1, 0.3, nodes=12, nodes_with_room=12) == 1
    assert most_logs(1, 0.5, nodes=48, nodes_with_room=20) == 10 and most_logs(1, 0.5, 48, nodes_with_room=2) == 3
    assert not changes((60, 5), most=1) and [logs for _, logs in changes((3600, 5), most=6)] == [6]


def test_a_light_log_is_not_blamed_for_refusals_or_a_queue():
    assert not is_held_up_by_load(PartitionReport(partition=0, cores=0.2, has_queue=True), 50 * MIB)


def test_the_queue_of_an_import_is_no_reason_to_spread():
    report = PartitionReport(partition=0, cores=0.76, has_queue=True)
    assert is_held_up_by_load(report, MIB) and not is_held_up_by_load(replace(report, is_importing=True), MIB)


def test_a_log_whose_credit_is_cut_for_its_backlog_is_spread_unless_its_steps_are_stuck():
    cut = PartitionReport(partition=0, cores=0.31, bytes_per_s=45 * MIB, unarchived_bytes=800 * MIB)
    assert is_held_up_by_load(cut, 450 * MIB) and not is_held_up_by_load(replace(cut, cores=0.05), 450 * MIB)


class Story:
    """A spreader for two partitions on many nodes, whose wishes come true at once."""

    def __init__(self, policy="auto", term=2, nodes=24):
        self.roster, self.now, self._layouts = roster_of(nodes), 0.0, [Layout(), Layout()]
        self._view = SimpleNamespace(settings=SimpleNamespace(partitions=2), documents={})
        self._view.layout, self._view.tenure = self._layouts.__getitem__, SimpleNamespace(term=term)
        self._spreader = Spreader(self._view, self.roster, policy)
        self.slow, self.queued, self.reliefs, self.refused = set(), set(), 0, {}

    def run(self, seconds, *cores, with_room=48):
        """Takes what each partition costs, and gives how many logs each then has."""
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            self._report(cores, with_room)
            for home, wish in self._spreader.wishes(self.roster.hosts(self.now), self.now).items():
                self._view.documents[f"{WISHES}{home}"] = msgspec.json.encode(wish)
                self._layouts[home] = Layout(stripes=tuple(stripe_number(home, n + 1) for n in range(wish.stripes)))
        return [len(layout.stripes) or 1 for layout in self._layouts]

    def _report(self, cores, with_room):
        logs = [layout.stripes or (home,) for home, layout in enumerate(self._layouts)]
        costs = {log: total / len(own) for own, total in zip(logs, cores, strict=True) for log in own}
        led = [
            PartitionReport(
                partition=log,
                term=self.reliefs * (log == 1),
                leading=True,
                cores=cost,
                bytes_per_s=round(cost * 80 * MIB),
                has_queue=log in self.queued,
            )
            for log, cost in costs.items()
        ]
        self._view.routes = {log: Route(log, (), leader=f"n{index}") for index, log in enumerate(costs)}
        if self.reliefs and 1 in costs:
            self._view.routes[1] = replace(self._view.routes[1], term=self.reliefs, relieved="n9")
        for index, name in enumerate(self.roster.records):
            report = NodeReport(partitions=tuple(led[index : index + 1]), has_room=index < with_room)
            report = replace(report, slow="processor" * (name in self.slow), refused_bytes_per_s=self.refused)
            self.roster.hear(CheckIn(name, "run", report), TICK_S, self.now)


@pytest.fixture
def story():
    story = Story()
    assert story.run(60, 0.3, 0.3) == [1, 1]
    return story


@pytest.mark.parametrize("has_failed", [False, True])
def test_senders_that_catch_up_after_a_fault_cause_no_spreading(story, has_failed):
    if has_failed:
        story.roster.blame("n9", story.now)
    story.run(25, 1.2, 1.2)
    assert story.run(60, 0.3, 0.3) == ([1, 1] if has_failed else [4, 4])


def test_a_new_coordinator_assumes_that_senders_are_catching_up():
    story = Story()
    assert story.run(25, 1.2, 0.3) == [1, 1] and story.run(10, 1.2, 0.3) == [4, 1]


def test_a_new_cluster_spreads_a_flood_at_once():
    assert Story(term=1).run(3, 3, 0.1)[0] >= 8


@pytest.mark.parametrize(("policy", "logs"), [("auto", 9), (0, 1)])
def test_an_operators_policy_holds(policy, logs):
    assert Story(policy).run(60, 3, 0.1) == [logs, 1]


def test_senders_that_catch_up_after_each_handover_for_lost_time_cause_no_spreading(story):
    for story.reliefs in range(2, 30):
        story.queued = {1}
        story.run(6, 0.3, 0.8)
        story.queued = set()
        assert story.run(9, 0.3, 0.45) == [1, 1]


def test_a_log_that_is_too_much_for_its_heir_too_is_spread(story):
    story.refused, story.reliefs = {1: 2 * MIB}, 2
    assert story.run(9, 0.3, 0.5)[1] >= 5


@pytest.mark.parametrize("slow", [set(), {"n0"}])
def test_a_full_leader_whose_senders_only_wait_gets_more_logs_after_three_seconds(story, slow):
    """Bug 401. On a slower machine its log uses too little CPU time to be spread for that."""
    story.slow, story.queued = slow, {0}
    assert story.run(2.5, 0.5, 0.3) == [1, 1] and story.run(1, 0.5, 0.3) == [5, 1]


@pytest.mark.parametrize("quiet_s", [0, 0.5])
def test_a_log_that_keeps_refusing_a_seventh_of_its_events_is_spread(story, quiet_s):
    """Bug 1710. Senders that wait out each refusal hide most of a surge, and come back in waves."""
    for _ in range(10):
        story.refused = {0: 7 * MIB}
        logs = story.run(0.5, 0.5, 0.3)
        story.refused = {}
        story.run(quiet_s, 0.5, 0.3)
    assert logs[0] >= 5 and logs[1] == 1


def test_queues_that_pass_spread_nothing(story):
    for _ in range(20):
        story.queued = {0}
        story.run(2, 0.5, 0.3)
        story.queued = set()
        assert story.run(8, 0.5, 0.3) == [1, 1]


def test_partitions_whose_senders_all_wait_get_logs_for_three_times_their_load_and_more_only_if_those_are_full():
    (story := Story(nodes=48)).run(60, 0.3, 0.3)
    story.queued = {0, 1}
    assert story.run(4, 0.6, 0.4) == [6, 4]
    story.queued = {stripe_number(0, number + 1) for number in range(6)}
    assert story.run(120, 3.3, 1.4) == [6, 4], "a backlog drains"
    assert story.run(4, 4.2, 1.4)[0] > 6


def test_stripes_that_are_full_only_while_their_senders_catch_up_are_enough(story):
    story.queued = {0}
    assert story.run(4, 0.5, 0.1) == [5, 1]
    story.queued = {stripe_number(0, number + 1) for number in range(5)}
    assert story.run(25, 4, 0.1) == [5, 1] and story.run(10, 4, 0.1)[0] > 5


def test_one_stripe_with_a_queue_gets_its_partition_no_more_logs(story):
    assert story.run(30, 1.2, 0.1) == [4, 1]
    story.queued = {stripe_number(0, 1)}
    assert story.run(30, 2.4, 0.1) == [4, 1]


def test_slow_nodes_have_no_room(story):
    story.slow = {f"n{index}" for index in range(2, 24)}
    assert story.run(4, 0.3, 0.1) == [1, 1] and story.run(1, 3, 0.1) == [3, 1]


def test_a_second_large_partition_does_not_wait_for_the_first_ones_senders(story):
    assert story.run(2, 3, 0.1)[0] >= 8 and story.run(2, 3, 3)[1] == 5


def test_a_flood_is_spread_although_nodes_keep_failing(story):
    for _ in range(8):
        story.roster.blame("n9", story.now)
        logs = story.run(2, 3, 0.1)
    assert logs == [9, 1]


def test_a_full_cluster_spreads_nothing_in_its_lulls_but_does_once_it_has_room(story):
    for _ in range(20):
        assert story.run(8, 3, 0.1, with_room=0) == story.run(1, 3, 0.1) == [1, 1]
    assert story.run(5, 3, 0.1) == [9, 1]


def efforts_after(seconds, loop, step=0.0, led=40 * MIB, followed=0, offered=0, clicks=0.0, messages=0):
    efforts = Efforts()
    for now in range(seconds):
        efforts.note_offer(0, offered, is_refused=True)
        replicas = {0: Work(LEADER, led * now, clicks), 1: Work(FOLLOWER, followed * now)}
        efforts.update(Usage(now, loop * now, step * now, messages * now), replicas)
    return efforts


def test_a_log_is_charged_only_its_share_of_the_loop():
    efforts = efforts_after(2, loop=0.9, followed=160 * MIB, offered=40 * MIB)
    assert efforts.of_logs == {0: (0.3, 40 * MIB)} and efforts.refused == {0: 40 * MIB}


def test_steps_count_once_they_have_cost_more_than_the_loop_for_a_while():
    assert efforts_after(4, loop=0.2, step=0.9).of_logs[0].cores == 0.2
    assert efforts_after(120, loop=0.2, step=0.9).of_logs[0].cores > 0.85


@pytest.mark.parametrize(("role", "usual", "is_high"), [(LEADER, 2 * MIB, True), (FOLLOWER, 150 * MIB, False)])
def test_steps_show_a_surge_within_seconds_but_not_a_new_leaders_first_seconds(role, usual, is_high):
    efforts, total, step = Efforts(), 0, 0.0
    for now in range(104):
        is_late = now > 100
        total, step = total + (150 * MIB if is_late else usual), step + (0.95 if is_late else 0.012 * (role == LEADER))
        efforts.update(Usage(now, 0.2 * now, step), {0: Work(LEADER if is_late else role, total)})
    assert efforts.of_logs[0].cores > 0.9 if is_high else efforts.of_logs[0].cores == 0.2


def test_a_flood_of_clicks_is_no_reason_to_spread():
    assert efforts_after(2, loop=1.0, clicks=0.9).of_logs[0].cores == 0.1


def test_the_messages_of_many_gateways_are_no_reason_to_spread():
    """On 24 machines, such a leader was as busy after spreading as before."""
    assert efforts_after(2, loop=0.7, led=35 * MIB, messages=2000).of_logs[0].cores < 0.45


def test_a_quiet_log_is_not_blamed_for_a_busy_loop():
    assert efforts_after(2, loop=1.0, led=MIB // 10).of_logs[0].cores < 0.01


def test_no_crowding_makes_a_log_of_a_few_mib_a_second_worth_spreading():
    (effort,) = efforts_after(120, loop=1.0, step=1.0, led=5 * MIB).of_logs.values()
    assert not is_held_up_by_load(PartitionReport(partition=0, cores=effort.cores, has_queue=True), 500 * MIB)
    assert not changes((3600, effort.cores))


def test_the_share_of_free_cores_is_read_from_the_kernel():
    assert 0 < FreeCores().share(0) < 1
