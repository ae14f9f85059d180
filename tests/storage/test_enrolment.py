from types import SimpleNamespace
from unittest.mock import AsyncMock

from kestrel.files.enrolment import Enrolment
from kestrel.log.route import Route, Voter


async def test_a_node_enrols_again_as_a_new_voter_but_not_after_a_takeover():
    """With long lists, all nodes would otherwise fail their health checks together."""
    routes = {0: Route(0, (Voter("a", "first", 5), Voter("b", "run", 5)), leader="b")}
    enrolment = Enrolment("a", SimpleNamespace(call=AsyncMock()), lambda: routes)
    await enrolment._ask(routes[0])
    routes[0] = Route(0, (Voter("a", "first", 90), Voter("c", "run", 90)), term=2, leader="c")
    assert enrolment.complete
    routes[0] = Route(0, (Voter("a", "second", 95), Voter("c", "run", 90)), term=2, leader="c")
    assert not enrolment.complete
