"""One node is cut off from the metadata store, and from nothing else."""

from types import SimpleNamespace

import pytest

from kestrel.cluster.leaders import AskRoute, KnownRoute, Leaders
from kestrel.errors import Unavailable
from kestrel.log.route import Route, Voter
from kestrel.partition.submit import Archived
from kestrel.timeline.stripes import stripe_number
from tests.control.fleet import Fleet, eventually
from tests.serving.test_channel import on_virtual_clock


@pytest.fixture
async def fleet(tmp_path):
    fleet = Fleet(tmp_path, str(tmp_path / "meta"))
    yield fleet
    await fleet.kill(*fleet.nodes)


class CutOff:
    problem, operations = "the metadata store does not answer", 0

    def __init__(self, store):
        self.close, self.watch = store.close, store.watch

    def __getattr__(self, name):
        async def fail(*_):
            raise Unavailable(self.problem)

        return fail


def cut_off(node):
    node.view.meta._store, node.view._follow = CutOff(node.view.meta._store), lambda changes: None


async def test_a_coordinator_without_the_store_is_replaced_and_reports_to_its_successor(fleet):
    await fleet.add(*(f"n{index}" for index in range(4)))
    old = fleet.nodes[(await fleet.settled()).coordinator]
    cut_off(old)

    async def reports_to_another():
        status = await old.control.status(all_nodes=True)
        is_up = any(node.name == old.name and node.state == "up" for node in status.nodes)
        return is_up and status.answered_by == status.coordinator != old.name and old.control.coordinator is None

    await eventually(reports_to_another)


def test_a_node_finds_a_new_stripe_through_the_replicas_of_its_home(monkeypatch):
    stripe = Route(stripe_number(0, 1), (Voter("b"),), leader="b")
    routes = {0: Route(0, (Voter("a"),), leader="a")}

    async def call(node, request, *_, **__):
        return KnownRoute(stripe) if request == AskRoute(stripe.partition) else node

    async def story():
        view = SimpleNamespace(routes=routes, learn=lambda route: routes.update({route.partition: route}))
        leaders = Leaders(view, SimpleNamespace(handle=lambda *_: None, call=call))
        assert await leaders.call(stripe.partition, Archived(stripe.partition, 1), str) == "b"

    on_virtual_clock(story(), monkeypatch)
