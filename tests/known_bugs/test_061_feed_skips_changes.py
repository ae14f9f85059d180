"""The feed skips changes that expire, and windows that an accepted loss emptied."""

import json

import pytest

from tests.backup import story
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, clicks, give_up_all_files, polls
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import ok, save


def follow(cluster, state):
    result = cluster.cli("export", "--changes", "--state", state, "--json")
    return result, json.loads(result.stdout or "[]")


@pytest.fixture
def followed(start_cluster, tmp_path):
    """A cluster, an old minute with ten clicks, and the state of a follower that has them."""
    cluster, minute, state = start_cluster(*QUICK), story.days_ago(5), tmp_path / "state"
    save(cluster, clicks(10, minute))
    assert [row["clicks"] for row in follow(cluster, state)[1]] == [10]
    return cluster, minute, state


@known_bug("a pass begins at the floor")
def test_a_change_that_expired_unsent_is_named(followed):
    cluster, minute, state = followed
    save(cluster, clicks(50, minute))
    assert cluster.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
    wait_until(lambda: polls(cluster, minute).status == 410, "the window to expire")
    result, rows = follow(cluster, state)
    require(rows or result.stderr, "the follower keeps 10 clicks of 60, and got no row, warning or error")


@known_bug("a pass finds changes only in blocks that exist")
def test_a_window_that_an_accepted_loss_emptied_is_sent(followed):
    cluster, minute, state = followed
    give_up_all_files(cluster, minute)
    assert not ok(polls(cluster, minute))["windows"][0]["campaigns"]
    require(within(5, lambda: follow(cluster, state)[1]), "the follower keeps 10 clicks, where /v1/counts has none")
