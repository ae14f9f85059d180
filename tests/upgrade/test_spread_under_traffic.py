"""The history check through an upgrade from the real previous release, while partitions are spread and resized."""

import re

import pytest

from tests.history_check.running import passing_check

pytestmark = pytest.mark.alone


def test_every_promise_holds_through_an_upgrade_of_spread_partitions(previous):
    load = "--seed", "1", "--etcd", "--duration", "90", "--rate", "1000", "--readers", "3", "--spread"
    output = passing_check(*load, "--upgrade-from", previous, "--faults", "none")
    steps = re.findall(r"(upgrade-node|downgrade-node|finish-upgrade).*; recovered ", output)
    assert steps == [*["upgrade-node"] * 3, "downgrade-node", "upgrade-node", "finish-upgrade"]
