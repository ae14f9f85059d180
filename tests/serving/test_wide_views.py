"""A view may have new keys in every minute. Ranking it holds only a part of them at a time."""

import pytest

from kestrel.archive import block, overflow, scan_counts
from kestrel.counting import tallies
from kestrel.counting.epoch import Epoch
from kestrel.errors import Invalid
from kestrel.serving import large
from kestrel.serving.windows import Query, Top
from kestrel.settings import MINUTE_MS
from tests.serving.world import START, World

MINUTES, KEYS, AT_ONCE = 20, 150, 200
TOPS = Top(5), Top(40, 7), Top(3, 1, "p1"), Top(0, names=('["p3","c1"]', '["none","c0"]')), None


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    """It has keys that recur, a minute that has overflowed, an amendment, and provisional minutes."""
    world = World(tmp_path_factory.mktemp("world"), 1)
    world.timeline.schedule = [(0, Epoch(1, sums={"click": "price"}, views={"pages": ("page", "campaign")}))]

    def send(minute, pages):
        shared = {"type": "click", "advertiser": "wide", "time": minute * MINUTE_MS, "price": 2}
        names = (str(world.random.random()) for _ in pages)
        world.accept([{"id": next(names), "campaign": f"c{n % 2}", "page": f"p{n}"} | shared for n in pages])

    with pytest.MonkeyPatch.context() as patch:
        for module in tallies, overflow:
            patch.setattr(module, "VIEW_KEYS", 2 * KEYS)
        for module in block, large:
            patch.setattr(module, "VIEW_PAGE_KEYS", 4)
        for number in range(MINUTES):
            world.now = (START + number) * MINUTE_MS
            send(START + number, [*world.random.choices(range(10000), k=KEYS * (3 if number == 4 else 1)), 3])
            send(START + 1, [number])
            while world.state.next_step():
                world.step()
        assert START + 10 < world.timeline.exact_until < START + MINUTES
        yield world


@pytest.mark.parametrize("step", [1, MINUTES])
@pytest.mark.parametrize(("top", "campaign"), [(top, name) for top in TOPS for name in (None, "c1") if top or name])
def test_a_ranking_in_parts_holds_few_keys_and_gives_the_same_answer(world, top, campaign, step, monkeypatch):
    query = Query("wide", campaign, [*range(START, START + MINUTES + 1, step)], step > 1, top, view="pages")
    live = range(world.timeline.exact_until, START + MINUTES)
    captured = large.capture(
        world.timeline, query, world.fold.counter.tallies.rows("wide", live.start, live.stop, campaign)
    )
    captured.view_windows.extend(world.fold.counter.tallies.copy_window("pages", at, "wide") for at in live)

    def answer():
        scan_counts._known.clear()
        pieces, ranked, _ = large.write_large(world.store, captured, False)
        return b"".join(pieces), ranked

    whole, number, held = answer(), scan_counts.Known.number, []
    monkeypatch.setattr(large, "KEYS_AT_ONCE", AT_ONCE)
    monkeypatch.setattr(
        scan_counts.Known, "number", lambda own, keys: (held.append(len(own.numbers)), number(own, keys))[1]
    )
    assert answer() == whole and b'"overflow":true' in whole[0] and b'"key":["p' in whole[0]
    assert top is None or max(held) < MINUTES * KEYS / 3


def test_a_range_with_far_too_many_keys_is_refused_after_its_first_part(world, monkeypatch):
    monkeypatch.setattr(large, "KEYS_AT_ONCE", AT_ONCE)
    monkeypatch.setattr(large.limits, "RANKED_KEYS", 2 * AT_ONCE)
    query = Query("wide", None, [START, START + MINUTES], True, Top(5), view="pages")
    with pytest.raises(Invalid, match="ask for a shorter one"):
        large.write_large(world.store, large.capture(world.timeline, query, {}), False)
