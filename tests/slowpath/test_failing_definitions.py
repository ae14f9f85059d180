"""However a definition raises, steps go on, and the exact counts equal a recount under the logged exemptions."""

from random import Random

import pyarrow.compute as pc
import pytest

from kestrel.counting.as_logged import AsLogged
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.guarded import DefinitionFailed
from kestrel.counting.versions import version
from kestrel.settings import MINUTE_MS
from kestrel.slowpath.subtotals import subtotal_archive
from kestrel.slowpath.untried import at_fault, exempting
from tests.slowpath.world import MIDNIGHT, World, as_table, event, roll_up

BY_ID, OWN_IDENTITY = 7424, 7425
METHODS = "blocked", "clicker", "identity"
_broken = set()


def fail(events, method):
    if method in _broken and method in events.text("server").to_arrow().to_pylist():
        raise ValueError(method)


@version(BY_ID)
class Frail(AsLogged):
    def blocked(self, events):
        fail(events, "blocked")
        return super().blocked(events) | [user == "bot" for user in events.text("user").to_arrow().to_pylist()]

    def clicker(self, clicks):
        fail(clicks, "clicker")
        return pc.utf8_lower(clicks.text("user").to_arrow())


@version(OWN_IDENTITY)
class FrailIdentity(Frail):
    @staticmethod
    def identity(events):
        fail(events, "identity")
        return pc.utf8_lower(events.text("id").to_arrow())


def step(world, defers=False):
    """As the leader's duty does it."""
    for _ in range(30):
        try:
            return world.step(defers)
        except DefinitionFailed as error:
            world.publish(exempting(world.timeline, at_fault(world.timeline, error)))
    pytest.fail("the step fails whatever is exempted")


@pytest.mark.parametrize("definition", [BY_ID, OWN_IDENTITY])
@pytest.mark.parametrize("seed", range(4))
def test_methods_break_and_are_mended_at_random(tmp_path, definition, seed):
    world, draw = World(tmp_path), Random(seed)
    timeline = world.timeline
    timeline.schedule = [(0, Epoch(1, Rules(max_clicks_per_user=1), definition))]

    def any_event():
        minute = world.now_ms // MINUTE_MS - draw.choice([0, 0, 1, 3, 4, 5, 8])
        fields = {"user": draw.choice(["u", "U", "bot"]), "server": draw.choice([*METHODS, *"sssss"])}
        kind = draw.choice(["click", "click", "impression"])
        return event(f"{draw.choice('eE')}{draw.randrange(12)}", minute, kind, draw.choice("ab"), **fields)

    for _ in range(16):
        _broken.clear()
        _broken.update(draw.sample(METHODS, draw.choice([0, 0, 1, 3])))
        world.send(*(any_event() for _ in range(draw.randint(1, 10))))
        world.wait(draw.choice([0, 1]))
        step(world, defers=draw.random() < 0.4)
    world.wait(5)
    while timeline.closings or timeline.deferred:
        step(world)
    _broken.clear()

    assert timeline.exempt
    edges = [*range(MIDNIGHT - 8, timeline.exact_until + 1)]
    counter, scope = Counter(), (timeline.schedule, edges[0], edges[-1], timeline.archived)
    list(subtotal_archive(world.store, timeline.settings, world.files("archive"), *scope).add_to(counter))
    for advertiser in "ab":
        exact = [bucket.campaigns for bucket in world.read(advertiser, edges)]
        assert exact == roll_up(as_table(counter.table()), advertiser, edges)
