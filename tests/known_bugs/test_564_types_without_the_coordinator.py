"""Only the coordinator tells a gateway whether all nodes lack the metadata store."""

import pytest

from tests.control.test_without_the_store import cut_off, eventually, fleet  # noqa: F401
from tests.known_bugs.expecting import known_bug, require


@known_bug("a gateway can't tell an outage of the store from being cut off")
@pytest.mark.parametrize("is_alone", [True, False], ids=["the coordinator is cut off", "it is dead"])
async def test_a_gateway_doubts_its_types_only_if_others_may_have_the_store(fleet, monkeypatch, is_alone):  # noqa: F811
    monkeypatch.setattr("kestrel.control.agent._SUCCESSION_S", 0)
    monkeypatch.setattr("kestrel.control.coordinator.WITHOUT_STORE_S", 0)
    await fleet.add("n0", "n1", "n2")
    coordinator = {(await fleet.settled()).coordinator}
    for node in fleet.nodes.values():
        cut_off(node)
    await fleet.kill(*(fleet.nodes.keys() - coordinator if is_alone else coordinator))
    await fleet.any.control._check_in()
    require(fleet.any.control.may_miss_changes == is_alone, "it rejects a new type, or refuses bad ones without end")
