"""Large unknown fields, which travel beside their batch."""

import json
from random import Random
from unittest.mock import patch

import numpy as np
import pytest

from kestrel.counting.batches import TEXT_FIELDS, unpacked_size
from kestrel.counting.columns import Columns, select_rows
from kestrel.counting.decode import Router
from kestrel.counting.extras import zstd
from kestrel.errors import Damaged
from tests.counting.test_batches import EVENT, PLAIN_ROW, events_in
from tests.counting.traffic import rows_of

STORED = bytes.fromhex(
    "220200000000000000040000001f0000000000911328b52ffd609512ad000070911300007b2278223a202279227d010084d38324"
    "2002000000c31300001b00000009000000028180c58bc6d10101026105026305000000000000000002310231040000004000000000"
)


def apart(events, types=()):
    router = Router(1, lambda: types)
    assert router.add(json.dumps(events).encode(), array=True) == (len(events), [])
    (chunk,) = router.drain()
    assert chunk.size == unpacked_size(chunk.rows)
    return chunk.rows


def inline(events):
    """As releases before 0.6.0 wrote them."""
    with patch("kestrel.counting.decode.frame_extras", None):
        return rows_of(events)


def fat(count, seed=0):
    random = Random(seed)
    pages = ({"page": random.randbytes(random.choice([1, 400, 3000])).hex() + "é"} for _ in range(count))
    return [EVENT | {"id": str(n)} | (page if n % 5 != 1 else {}) for n, page in enumerate(pages)]


def test_the_stored_form_stays_readable():
    assert events_in(STORED) == events_in(rows_of([EVENT, EVENT | {"x": "y" * 5000}]))


def test_only_large_ones_are_set_apart():
    assert (apart(fat(20))[0], inline(fat(20))[0]) == (0x22, 0x20)
    for small in [EVENT | {"x": "y" * 100}] * 100, [EVENT | {"x": "y" * 1000}]:
        assert apart(small) == inline(small)


def test_they_come_back_among_batches_of_every_kind():
    largest = [EVENT | {"x": "y" * 65_400}]
    batches = [fat(20), [EVENT | {"x": 1}] * 3, fat(1000, 1), largest, [EVENT], fat(9, 2)]
    new, old = (b"".join(map(pack, batches)) + PLAIN_ROW for pack in (apart, inline))
    assert events_in(new) == events_in([*map(apart, batches[:1]), new[len(apart(batches[0])) :]]) == events_in(old)
    assert unpacked_size(new) == unpacked_size(old) and len(new) < 0.6 * len(old)
    keep = np.arange(len(Columns.from_rows(new))) % 3 > 0
    assert select_rows(new, keep) == select_rows(old, keep)


def test_they_come_back_with_added_types():
    events = [event | {"type": "view"} for event in fat(20)]
    expected = [event | {"type": "view"} for event in events_in(inline(fat(20)))]
    assert events_in(apart(events, ("view",)) * 2) == expected * 2


@pytest.mark.parametrize(("others", "expected"), [(0, range(30)), (5, range(10, 30)), (6, range(30))])
def test_clicks_and_other_minutes_stay_in_the_batch_if_they_are_few(others, expected):
    unlike = [{"type": "click"}, {"time": EVENT["time"] - 60_000}] * others
    events = [
        EVENT | {"type": "impression", "x": f"{n:02}" * 200} | each
        for n, each in enumerate([*unlike, *[{}] * (30 - len(unlike))])
    ]
    _, (extras,) = Columns.from_rows(apart(events)).apart
    assert extras.rows.tolist() == list(expected)
    assert events_in(apart(events)) == events_in(rows_of(events))


def test_reading_other_fields_leaves_them_packed(monkeypatch):
    rows = apart(fat(20))
    monkeypatch.setattr(zstd, "open", None)
    assert len(Columns.from_rows(rows).to_arrow(TEXT_FIELDS[:-1])) == 20


def test_a_frame_that_is_cut_or_contradicts_itself_is_damaged():
    lengths, version = 17, STORED.rindex(b"\x20\x02\0\0\0")
    changes = {1: 3, 9: 2, lengths: 1, lengths + 2: 0, lengths + 3: 255, lengths + 4: 0, version: 0x22}
    changed = [STORED[:at] + bytes([byte]) + STORED[at + 1 :] for at, byte in changes.items()]
    for damaged in [*(STORED[:size] for size in range(1, len(STORED))), *changed]:
        with pytest.raises(Damaged):
            events_in(STORED + damaged)
