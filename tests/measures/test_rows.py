"""The form of counts: rows add up in any order, and hold exactly what the model says."""

import json
from random import Random

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from kestrel.archive.series import Series
from kestrel.archive.tally import count_batches, series_of, uncounted, with_overflow
from kestrel.counting import reference, tallies
from kestrel.counting.columns import Columns, select_rows
from kestrel.counting.decode import Router
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.fields import NamedFields
from kestrel.counting.subtotal import Subtotal, Uncapped, Unordered
from kestrel.errors import Damaged
from tests.measures.model import ADDED, AMOUNTS, Event, Model, amount_of, as_lines, draw, minute_of

MINUTE = 30_000_000
EPOCH = Epoch(
    2,
    Rules(block_publishers=("p3",)),
    sums={"impression": "price", "click": "price", "conversion": "revenue"},
    views={"geo": ("country", "device"), "mix": ("campaign", "type", "publisher")},
)


def packed(events: list[Event], added: tuple[str, ...] = ADDED) -> bytes:
    router = Router(1, lambda: added)
    assert router.add(as_lines(events), array=False) == (len(events), [])
    return router.drain()[0].rows


def counted(events: list[Event], epoch: Epoch = EPOCH) -> Counter:
    (counter := Counter()).add(Columns.from_rows(packed(events)), [(0, epoch)])
    return counter


def traffic(random: Random, count: int) -> list[Event]:
    return [draw(random, MINUTE + random.randrange(2)) | {"id": str(number)} for number in range(count)]


def rows(counter: Counter) -> list[tuple]:
    return sorted(tuple(row.values()) for row in counter.table().to_pylist())


def prices(extras: list[str]) -> list[int]:
    columns = Columns.from_arrow(
        pa.table({"extra": extras, "type": ["click"] * len(extras), "time": [0] * len(extras)})
    )
    return NamedFields(columns, Epoch(2, sums={"click": "price"})).amounts("price", np.arange(len(extras))).tolist()


def test_amounts_are_read_exactly_and_rounded_half_to_even() -> None:
    random, texts = Random(1), [*AMOUNTS]
    for _ in range(5000):
        fraction = "".join(random.choices("00059", k=random.randrange(10)))
        exponent = random.choice(["", f"e{random.randrange(-12, 12)}"])
        texts.append(f"{random.randrange(10 ** random.randrange(11))}{'.' * bool(fraction)}{fraction}{exponent}")
    extras = [f'{{"price":1,"a":{{"price":2}},"pric\\u0065": {text}}}' for text in texts]
    found = prices(extras)
    for text, extra, millionths in zip(texts, extras, found, strict=True):
        amount = amount_of(text)
        assert millionths == (-1 if amount is None else amount * 10**6), text
        assert reference.amount_of(reference.field_of({"position": 1, "extra": extra}, "price")) == amount, text


@pytest.mark.parametrize(
    ("text", "millionths"), [("1e" + "9" * 60_000, -1), ("1e-" + "9" * 60_000, 0), ("9" * 60_000, -1)], ids="abc"
)
def test_a_number_of_any_length_is_no_error(text: str, millionths: int) -> None:
    assert prices([f'{{"price":{text}}}']) == [millionths]
    assert reference.amount_of(text) == (None if millionths else 0)


def test_batches_carry_the_names_of_their_types() -> None:
    events = traffic(Random(2), 90)
    plain = [event | {"type": "click"} for event in events[60:]]
    assert packed(plain) == packed(plain, ()), "a batch without added types has the bytes that it always had"
    joined, names = packed(events[:30]) + packed(plain) + packed(events[30:60], ADDED[::-1]), []
    for some in events[:30], plain, events[30:60]:
        names += [event["type"] for event in some]
    assert Columns.from_rows(joined).to_arrow()["type"].to_pylist() == names
    assert Columns.from_rows(select_rows(joined, np.arange(90) % 2 == 0)).to_arrow()["type"].to_pylist() == names[::2]
    for end in range(1, len(whole := packed(events[:30]))):
        with pytest.raises(Damaged):
            Columns.from_rows(whole[:end])


@pytest.mark.parametrize("seed", range(12))
def test_counts_from_several_logs_add_up_in_any_order(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    random = Random(seed)
    monkeypatch.setattr(tallies, "VIEW_KEYS", most_keys := random.choice([3, 12, 25, 10_000]))
    events = traffic(random, 200)
    whole, merged, model = counted(events), Counter(), Model(events, lambda _: EPOCH, 0, most_keys)
    tables = [counted(events[at::5]).table(dictionaries=at % 2 == 0) for at in range(5)]
    slices = [table.slice(start, 37) for table in tables for start in range(0, len(table), 37)]
    for table in random.sample(slices, len(slices)):
        merged.load(table)
    assert rows(merged) == rows(whole)
    assert merged.digest(0, MINUTE + 2) == whole.digest(0, MINUTE + 2)
    assert merged.render("a", MINUTE) == msgspec.json.encode(merged.figures("a", MINUTE))
    for view in "", *EPOCH.views:
        expected, found = model.window("a", MINUTE, MINUTE + 1, view), merged.figures("a", MINUTE, view=view)
        named = {
            tuple(json.loads(name)) if view and name else name: each
            for name, each in msgspec.to_builtins(found).items()
        }
        assert named == ({"": expected["other"]} if "overflow" in expected else expected["rows"])


def test_the_digest_covers_every_bit_of_a_sum() -> None:
    event, digests = draw(Random(3), MINUTE) | {"type": "impression", "publisher": "p1"}, set()
    table = counted([event | {"price": "1"}]).table()
    for more in 0, 1, 2**32:
        sums = [value and value + more for value in table["invalid_clicks"].to_pylist()]
        (counter := Counter()).load(table.set_column(6, "invalid_clicks", [sums]))
        digests.add(counter.digest(0, MINUTE + 1))
    assert len(digests) == 3


def test_a_sum_goes_far_beyond_64_bits() -> None:
    counter = counted(
        [
            draw(Random(4), MINUTE)
            | {
                "advertiser": "a",
                "campaign": "c",
                "type": "conversion",
                "publisher": "p1",
                "revenue": "999999999.999999",
            }
        ]
    )
    for doubled in range(45):
        if doubled <= 32:  # No live minute holds more events.
            assert counter.render("a", MINUTE) == msgspec.json.encode(counter.figures("a", MINUTE))
        counter.load(counter.table())
    conversions = counter.figures("a", MINUTE)["c"].types["conversion"]
    assert (conversions.count, conversions.millionths) == (2**45, 2**45 * (10**15 - 1))


def test_a_view_holds_10_000_keys_and_then_stops_growing() -> None:
    epoch, counter, sizes = Epoch(2, views={"each": ("n",)}), Counter(), []
    event = {"id": "x", "type": "conversion", "advertiser": "a", "campaign": "c", "time": MINUTE * 60_000}
    for start, end in (0, 10_000), (10_000, 10_001), (10_001, 40_000):
        counter.add(Columns.from_rows(packed([event | {"n": str(n)} for n in range(start, end)])), [(0, epoch)])
        figures = counter.figures("a", MINUTE, view="each")
        assert sum(each.events for each in figures.values()) == end
        sizes.append((len(figures), counter.memory_bytes))
    assert sizes[0][0] == 10_000
    assert sizes[1] == sizes[2] == (1, sizes[1][1])


@pytest.mark.parametrize("seed", range(4))
def test_a_recount_out_of_order_caps_the_same_clicks(seed: int) -> None:
    events = traffic(Random(seed), 300)
    epoch = msgspec.structs.replace(EPOCH, rules=Rules(block_publishers=("p3",), max_clicks_per_user=2))
    batches, schedule = [Columns.from_rows(packed(events[at : at + 60]), at) for at in range(0, 300, 60)], [(0, epoch)]
    (recount := Unordered()).add(batches[3], schedule)
    for some in batches[2:3], batches[1::-1]:
        counts, _ = count_batches(worker := Uncapped(), [(each, np.ones(60, bool)) for each in some], schedule)
        list(Subtotal(counts.to_table(worker.table().schema), worker.clicks(), worker.withheld).add_to(recount))
    list(recount.settle())
    recount.add(batches[4], schedule)
    assert rows(recount) == rows(counted(events, epoch))


@pytest.mark.parametrize("most_keys", [5, 20, 10_000])
def test_a_backfill_adds_just_what_is_uncounted(most_keys: int, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tallies, "VIEW_KEYS", most_keys)
    events = traffic(Random(5), 200)
    served, whole = (series_of(counted(some).tallies) for some in (events[:40], events))
    total = with_overflow(Series.merge([served, uncounted(whole, [served])], np.add))
    assert all(total.tallies(view) == whole.tallies(view) for view in ("", *EPOCH.views))
    assert not uncounted(served, [whole])
    assert not uncounted(series_of(Counter().tallies), [])


def test_new_rules_take_over_only_the_open_minutes() -> None:
    events, epoch = traffic(Random(6), 100), Epoch(3, views={"geo": ("country",)})
    counter, expected = counted(events), counted([each for each in events if minute_of(each) == MINUTE])
    expected.load(counted(events, epoch).table(MINUTE + 1))
    counter.take_over(counted(events, epoch), MINUTE + 1)
    assert rows(counter) == rows(expected)
