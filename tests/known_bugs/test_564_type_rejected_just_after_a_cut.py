"""A gateway rejects unknown types until it has noticed that it is cut off from the metadata store."""

from tests.control.test_without_the_store import cut_off, fleet  # noqa: F401
from tests.known_bugs.expecting import known_bug, require


@known_bug("it learns of the cut only when a call fails")
async def test_a_gateway_doubts_its_types_before_any_call_has_failed(fleet):  # noqa: F811
    await fleet.add("n0", "n1", "n2")
    await fleet.settled()
    cut_off(node := fleet.nodes["n1"])
    node.view.meta._store.problem = ""
    require(node.control.may_miss_changes, "it would reject a type that was added meanwhile")
