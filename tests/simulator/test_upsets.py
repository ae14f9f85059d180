"""The promises hold through the faults that are hardest on spread partitions, and those faults show planted bugs."""

from unittest.mock import patch

import pytest

from kestrel.errors import NotLeader
from kestrel.partition.stripe import StripeShard
from kestrel.slowpath.unpublished import Unpublished
from kestrel.stripes import warming
from kestrel.timeline.stripes import Stripe
from tests.simulator import upsets
from tests.simulator.checking import Broken
from tests.simulator.run import simulate


@pytest.mark.parametrize("seed", [2, 3, 1007])
@pytest.mark.parametrize("story", upsets.STORIES)
def test_the_promises_hold_and_saving_and_closing_go_on(story, seed):
    simulate(seed, upsets.STORIES[story])


@pytest.mark.parametrize("story", ["passing", "trusting", "lasting"])
def test_they_hold_for_an_added_type_sums_and_a_view(story):
    seen = simulate(2001, upsets.WITH_MEASURES[story]).oracle.seen
    assert seen["gathered events"] and seen["exact sums"] and seen["provisional geo"]


@pytest.mark.parametrize("story", ["passing", "trusting"])
def test_they_hold_for_polls_and_streams_of_those(story):
    seen = simulate(2001, upsets.WITH_MEASURES[story], serving=True).oracle.seen
    assert seen["polls"] and seen["stream messages"] and seen["exact sums"]


def test_a_gateway_that_accepts_a_lost_cursor_would_be_caught():
    with patch("kestrel.serving.source.is_lost", return_value=False), pytest.raises(Broken, match="not told of a loss"):
        for seed in range(60):
            simulate(seed, upsets.trusting, serving=True)


def a_leader_that_resumes_before_applying_its_records():
    return patch.multiple(
        StripeShard,
        _may_serve=lambda self: self.state.position >= self.replica.route.start,
        _disown=lambda self, entry: self.intake.folded(entry, None, 0, 0),
    )


def a_step_that_publishes_files_on_machines_that_have_left():
    return patch.object(Unpublished, "_with_present_holders", lambda self, file: file)


def a_stripe_that_hides_what_it_has_dropped():
    return patch.object(Stripe, "lost_by_dropping", lambda *_: ())


def a_home_that_gives_no_history_to_a_stripe_ahead_of_it():
    def doubting(partition, request):
        if partition.timeline.archived < request.released:
            raise NotLeader("it takes itself for deposed")
        return history(partition, request)

    history = warming._history
    return patch.object(warming, "_history", doubting)


def a_home_that_never_complains_of_a_cut_link():
    return patch("kestrel.cluster.leaders.complain")


@pytest.mark.parametrize(
    ("bug", "story", "first_seed", "symptom"),
    [
        (a_leader_that_resumes_before_applying_its_records, upsets.passing, 69, ("P1", "P3", "P4")),
        (a_step_that_publishes_files_on_machines_that_have_left, upsets.draining, 6, "P1: an archive"),
        (a_stripe_that_hides_what_it_has_dropped, upsets.trusting, 2, "P1: a receipt"),
        (a_home_that_gives_no_history_to_a_stripe_ahead_of_it, upsets.trusting, 2, "no progress"),
        (a_home_that_never_complains_of_a_cut_link, upsets.lasting, 1007, "N4"),
    ],
)
def test_a_planted_bug_is_caught(bug, story, first_seed, symptom):
    """An outdated first seed costs only time."""

    def shows(seed):
        try:
            simulate(seed, story)
        except (Broken, TimeoutError) as error:
            return str(error).startswith(symptom)
        return False

    with bug():
        assert any(map(shows, range(first_seed, first_seed + 60)))
