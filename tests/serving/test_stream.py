"""A stream's ages, cursors and deltas."""

import json
from pathlib import Path
from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.json import encode
from msgspec.structs import replace

from kestrel.limits import TRANSIT_S
from kestrel.serving.render import Moment, Tally, Watermark
from kestrel.serving.source import CursorAhead, check_cursor
from kestrel.serving.stream import difference
from tests.serving.feeding import Server
from tests.serving.world import World


def test_time_spent_on_the_way_makes_a_message_stale() -> None:
    moment = Moment(Watermark(20, 0, 0, 0, age_ms=1000), began=100)
    assert b'"stale":false' in moment.fields(101.9 - TRANSIT_S)
    assert b'"stale":true' in moment.fields(102.1 - TRANSIT_S)


def test_a_cursor_from_lost_records_is_refused_although_the_log_has_passed_it() -> None:
    restored = Watermark(1000, 0, 0, 0, 0, lost=((10, 900),))
    with pytest.raises(CursorAhead):
        check_cursor(0, 20, restored)
    for cursor in (None, 0, 10, 900, 1000):
        check_cursor(0, cursor, restored)


def test_a_cache_never_continues_with_an_earlier_position_or_from_lost_records(tmp_path: Path) -> None:
    cache = Server(World(tmp_path, 1)).cache
    mark, position = cache.mark, cache.mark.position
    assert cache.continues_with(replace(mark, position=1000, lost=((position, 900),)))
    assert not cache.continues_with(replace(mark, position=1000, lost=((position - 1, 900),)))
    assert not cache.continues_with(replace(mark, position=position - 1))


NAMES = st.lists(st.sampled_from(["}", ",", '"', "\\", ":", "{", "other", "é"]), min_size=1, max_size=5).map("".join)
CELLS = st.dictionaries(NAMES, st.sampled_from([0, 1, 10, 12345]).map(Tally), max_size=5)


@settings(derandomize=True, max_examples=1500, deadline=None)
@given(CELLS, CELLS, st.booleans(), st.sampled_from([0, 30, 100, 16384]), st.booleans())
def test_a_delta_completes_the_window_before_it(
    old: dict[str, Tally], added: dict[str, Tally], top: bool, piece_bytes: int, reordered: bool
) -> None:
    new = dict(sorted((old | added).items())) if reordered else old | added
    before, after = (encode(cells) + (b',"other":' + encode(Tally(len(cells))) if top else b"") for cells in (old, new))
    with patch("kestrel.serving.stream._PIECE_BYTES", piece_bytes):
        changed = difference.__wrapped__(before, after)
    if changed is not None:
        was, delta, whole = (json.loads(b'{"campaigns":%b}' % text) for text in (before, changed, after))
        assert delta | {"campaigns": was["campaigns"] | delta["campaigns"]} == whole
        assert reordered or not any(was["campaigns"].get(name) == counts for name, counts in delta["campaigns"].items())


def test_a_delta_holds_only_what_changed() -> None:
    cells = {f"c{number}": Tally(number) for number in range(1000)}
    changes = {"c7": Tally(8), "new": Tally(1)}
    assert difference(encode(cells), encode(cells | changes)) == encode(changes)
