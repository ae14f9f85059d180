import json
import uuid
from random import Random

import numpy as np
import pytest

from kestrel.bench.events import EventSource, Shape
from kestrel.counting.batches import unpacked_size
from kestrel.counting.columns import Columns, select_rows
from kestrel.counting.decode import Router
from kestrel.errors import Damaged
from tests.counting.traffic import rows_of

NOW = 1_800_000_000_000
EVENT = {"id": "1", "type": "click", "advertiser": "a", "campaign": "c", "time": NOW}
ABSENT = dict.fromkeys(("user", "ip", "user_agent", "publisher", "server", "extra"))
PLAIN_ROW = b"\x11" + NOW.to_bytes(6, "little") + bytes([1, 1, 1, 2, *[0] * 9, 8, 0]) + b'1acuu{"x": 1}'
UUID = "00112233-4455-6677-8899-aabbccddeeff"


def events_in(rows):
    return Columns.from_rows(rows).to_arrow().to_pylist()


def test_the_stored_form_of_a_batch_never_changes():
    events = [EVENT | {"id": UUID, "ip": "10.0.0.1"}, EVENT | {"type": "impression", "time": NOW - 1, "server": "s"}]
    stored = bytes.fromhex(
        "20020000005e0000002f00000009000000028180c58bc6d101020261050263050000030100000a00"
        "00000002730100112233445566778899aabbccddeeff0231040000004000000000"
    )
    assert rows_of(events) == stored
    assert events_in(stored) == [ABSENT | event for event in events]


def test_the_plain_rows_of_older_logs_are_read_among_batches():
    old = ABSENT | EVENT | {"user": "uu", "extra": '{"x": 1}'}
    assert events_in(PLAIN_ROW * 2 + rows_of([EVENT]) + PLAIN_ROW) == [old, old, ABSENT | EVENT, old]
    assert unpacked_size(PLAIN_ROW) == unpacked_size(rows_of([EVENT | {"user": "uu", "x": 1}])) == len(PLAIN_ROW)


def test_every_value_comes_back_as_it_was_sent():
    random = Random(1)
    lookalikes = [UUID, UUID.upper(), UUID[:-1] + "g", "1.2.3.4", "01.2.3.4", "1.2.3.256", "255.255.255.255", "1.2.3."]

    def value():
        kind = random.randrange(5)
        if kind == 0:
            return str(uuid.UUID(int=random.getrandbits(128)))
        return random.choice(lookalikes) if kind == 1 else str(random.randrange(10**kind)).ljust(kind**3, "x")

    def draw():
        optional = {name: value() for name in list(ABSENT)[:-1] if random.random() < 0.8}
        time = random.choice([NOW + random.randrange(100), random.randrange(10**11, 10**14)])
        return EVENT | {name: value() for name in ("id", "advertiser", "campaign")} | optional | {"time": time}

    batches = [[draw() for _ in range(count)] for count in (1, 2, 300, 20_000, 1)]
    batches[1][0]["user_agent"] = "é" * 10_000
    assert events_in(b"".join(map(rows_of, batches))) == [ABSENT | event for batch in batches for event in batch]


def test_a_standard_event_takes_under_sixty_bytes():
    source, router = EventSource(Shape(), seed=1), Router(6)
    router.add(source.render(source.draw(NOW + np.arange(5000) // 50)).body(), array=False)
    assert sum(len(chunk.rows) for chunk in router.drain()) < 60 * 5000


def test_limits_see_the_size_that_repeated_values_unpack_to():
    rows = rows_of([EVENT | {"user_agent": "x" * 50_000}] * 100)
    assert len(rows) < 2000
    assert unpacked_size(rows + rows) > 10_000_000


def test_selecting_rows():
    events = [EVENT | {"id": "x" * n} for n in range(1, 6)]
    assert select_rows(rows_of(events), np.array([True, False, False, True, True])) == rows_of(events[:1] + events[3:])
    assert select_rows(rows_of(events), np.zeros(5, np.bool_)) == b""
    with pytest.raises(Damaged):
        select_rows(rows_of(events), np.ones(4, np.bool_))


@pytest.mark.parametrize("whole", [PLAIN_ROW, rows_of([EVENT | {"user": "u"}])], ids=["row", "batch"])
def test_damaged_events_are_never_read(whole):
    impossible = whole[:6] + b"\xff" + whole[7:] if whole is PLAIN_ROW else whole[:1] + b"\x02" + whole[2:]
    for damaged in [*(whole[:size] for size in range(1, len(whole))), b"\x30" + whole[1:], impossible]:
        with pytest.raises(Damaged):
            Columns.from_rows(whole + damaged)


@pytest.mark.parametrize("random_text", [True, False])
def test_large_unknown_fields_are_compressed(random_text):
    random = Random(2)
    pages = [random.randbytes(2000).hex() if random_text else f"/{n}" + "/news/today" * 400 for n in range(100)]
    rows = rows_of([EVENT | {"page": page} for page in pages])
    assert 200_000 < len(rows) < 250_000 if random_text else len(rows) < 40_000
    assert [json.loads(event["extra"])["page"] for event in events_in(rows)] == pages
