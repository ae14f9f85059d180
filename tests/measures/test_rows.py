"""The form of counts: rows add up in any order, and hold exactly what the model says."""

import json
from io import BytesIO
from random import Random
from unittest.mock import patch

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
from kestrel.counting.epoch import Epoch, FineSum, Rules, Summed
from kestrel.counting.fields import NamedFields
from kestrel.counting.figures import Tally, tallies_of
from kestrel.counting.spaces import Space
from kestrel.counting.subtotal import Subtotal, Uncapped, Unordered
from kestrel.errors import Damaged
from kestrel.serving.views import live_rows
from kestrel.workers import wire
from tests.measures.model import ADDED, AMOUNTS, Event, Model, amount_of, as_lines, counts_of, draw, minute_of

MINUTE = 30_000_000
EPOCH = Epoch(
    2,
    Rules(block_publishers=("p3",)),
    sums={"impression": FineSum("price"), "click": "price", "conversion": FineSum("revenue")},
    views={"geo": ("country", "device"), "mix": ("campaign", "type", "publisher")},
)


def packed(events: list[Event], added: tuple[str, ...] = ADDED) -> bytes:
    router = Router(1, lambda: added)
    assert router.add(as_lines(events), array=False) == (len(events), [])
    return router.drain()[0].rows


def counted(events: list[Event], epoch: Epoch = EPOCH) -> Counter:
    (counter := Counter()).add(Columns.from_rows(packed(events)), [(0, epoch)])
    return counter


def shelve_early(monkeypatch: pytest.MonkeyPatch, most_bytes: int = 0, pace: int = 3) -> None:
    monkeypatch.setattr(tallies, "VIEW_BYTES", (most_bytes, most_bytes))
    monkeypatch.setattr(tallies, "PACKED_FOR_A_ROW", pace)
    monkeypatch.setattr(tallies, "TABLE_ROWS", 50)


def traffic(random: Random, count: int) -> list[Event]:
    return [draw(random, MINUTE + random.randrange(2)) | {"id": str(number)} for number in range(count)]


def rows(counter: Counter) -> list[tuple]:
    return sorted(tuple(row.values()) for row in counter.table().to_pylist())


def figures(
    counter: Counter, advertiser: str, minute: int, name: str | None = None, view: str = ""
) -> dict[str, Tally]:
    found = counter.tallies.rows(advertiser, minute, minute + 1, name, view).get(minute, {})
    return tallies_of({space: cells.by_campaign() for space, cells in found.items()})


def prices(extras: list[str], summed: Summed = "price") -> list[int]:
    columns = Columns.from_arrow(
        pa.table({"extra": extras, "type": ["click"] * len(extras), "time": [0] * len(extras)})
    )
    return NamedFields(columns, Epoch(2, sums={"click": summed})).amounts(summed, np.ones(len(extras), bool)).tolist()


@pytest.mark.parametrize(("summed", "places"), [("price", 6), (FineSum("price"), 9)])
def test_amounts_are_read_exactly_and_rounded_half_to_even(summed: Summed, places: int) -> None:
    random, texts = Random(1), [*AMOUNTS]
    for _ in range(5000):
        fraction = "".join(random.choices("00059", k=random.randrange(13)))
        exponent = random.choice(["", f"e{random.randrange(-12, 12)}"])
        texts.append(f"{random.randrange(10 ** random.randrange(11))}{'.' * bool(fraction)}{fraction}{exponent}")
    extras = [f'{{"price":1,"a":{{"price":2}},"pric\\u0065": {text}}}' for text in texts]
    found = prices(extras, summed)
    for text, extra, billionths in zip(texts, extras, found, strict=True):
        amount = amount_of(text, places)
        assert billionths == (-1 if amount is None else amount * 10**9), text
        assert reference.amount_of(reference.field_of({"position": 1, "extra": extra}, "price"), places) == amount, text


def test_fields_are_found_however_they_lay_in_the_event_before() -> None:
    random, extras = Random(7), []
    names = ['"price"', '"prices"', r'"pric\u0065"', ' "price" ', '"p"', '"a_long_name_before_price"', '""']
    for _ in range(3000):
        members = [f"{random.choice(names)}:{random.choice(AMOUNTS)}" for _ in range(random.choice([0, 1, 2, 3, 40]))]
        extras.append("{" + random.choice([",", " , "]).join(members) + random.choice(["}", " }"]))
    amounts = [reference.amount_of(reference.field_of({"position": 1, "extra": each}, "price")) for each in extras]
    assert prices(extras, FineSum("price")) == [-1 if amount is None else amount * 10**9 for amount in amounts]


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
    assert merged.render("a", MINUTE) == msgspec.json.encode(figures(merged, "a", MINUTE))
    for view in "", *EPOCH.views:
        expected, found = model.window("a", MINUTE, MINUTE + 1, view), figures(merged, "a", MINUTE, view=view)
        named = {
            tuple(json.loads(name)) if view and name else name: each
            for name, each in msgspec.to_builtins(found).items()
        }
        assert named == ({"": expected["other"]} if "overflow" in expected else expected["rows"])


@pytest.mark.parametrize("seed", range(24))
def test_shelved_rows_change_no_answer_and_no_digest(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    random = Random(seed)
    monkeypatch.setattr(tallies, "VIEW_KEYS", random.choice([3, 12, 25, 10_000]))
    events = traffic(random, 300)
    so_far = {end: counted(events[:end]) for end in range(20, 301, 20)}
    shelve_early(monkeypatch, random.choice([0, 20_000]), random.choice([1, 100]))
    counter, has_shelved = Counter(), False
    for end, plain in so_far.items():
        if random.random() < 0.3:
            for rows in counted(events[end - 20 : end]).table().to_batches(17)[::-1]:
                counter.load(pa.table(rows))
        else:
            counter.add(Columns.from_rows(packed(events[end - 20 : end])), [(0, EPOCH)])
        has_shelved |= bool(counter.tallies.shelf)
        if random.random() < 0.3:
            window = random.choice(["a", "b/c"]), MINUTE + random.randrange(2), None, random.choice([*EPOCH.views])
            shown = json.loads(b'{"rows":%b}' % live_rows(counter, [], window[1], window[0], None, None, window[3]))
            model = Model(events[:end], lambda _: EPOCH, 0, tallies.VIEW_KEYS)
            assert counts_of(shown) == model.window(window[0], window[1], window[1] + 1, window[3])
            assert figures(counter, *window) == figures(plain, *window)
        if random.random() < 0.2:
            assert counter.digest(MINUTE, MINUTE + 1) == plain.digest(MINUTE, MINUTE + 1)
    (restored := Counter()).load(counter.table())
    from_run = Counter()
    for _, part in counter.tallies.shelf.export(0):
        from_run.tallies.shelf.load(part)
    from_run.load(counter.tallies.table(shelf=False))
    assert has_shelved
    for each in counter, restored, from_run:
        series, expected = series_of(each.tallies), series_of(plain.tallies)
        assert series.keys == expected.keys
        assert all(series.tallies(view) == expected.tallies(view) for view in ("", *EPOCH.views))
        assert each.digest(0, MINUTE + 2) == plain.digest(0, MINUTE + 2)
    counter.take_over(Counter(), MINUTE + 1)
    assert counter.digest(0, MINUTE + 2) == plain.digest(0, MINUTE + 1)
    counter.forget(MINUTE + 1)
    assert not counter.tallies.shelf


def test_a_read_that_fails_while_it_unpacks_a_window_leaves_no_wrong_answer(monkeypatch: pytest.MonkeyPatch) -> None:
    shelve_early(monkeypatch)
    counter = counted(traffic(Random(1), 50))
    with patch.object(tallies.Tallies, "_load", side_effect=MemoryError), pytest.raises(MemoryError):
        figures(counter, "a", MINUTE, view="geo")
    with pytest.raises(MemoryError, match="were lost"):
        figures(counter, "a", MINUTE, view="geo")


def test_a_view_of_a_unique_field_takes_a_tenth_of_a_tally_s_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    """Bug 445. No advertiser comes near the limit on keys, and eleven minutes are open."""
    monkeypatch.setattr(tallies, "VIEW_BYTES", (2**19, 2**22))
    counter, schedule, size = Counter(), [(0, Epoch(2, views={"each": ("server",)}))], 2000
    columns = {"type": ["click"] * size, "campaign": ["c"] * size, "advertiser": [f"a{n % 10}" for n in range(size)]}
    for batch in range(220):
        own = {"time": [(MINUTE + batch // 20) * 60_000] * size, "server": np.arange(size) + batch * size}
        counter.add(Columns.from_arrow(pa.table(columns | own)), schedule)
        assert counter.memory_bytes < 2**21 + 12 * size * batch
    assert len(figures(counter, "a3", MINUTE, view="each")) == 4000


@pytest.mark.parametrize("most_keys", [12, 70, 10_000])
def test_a_recount_gives_the_rows_of_a_fold_whether_it_holds_records_or_not(most_keys: int, monkeypatch) -> None:
    monkeypatch.setattr(tallies, "VIEW_KEYS", most_keys)
    events = traffic(Random(most_keys), 300)
    batches = [(Columns.from_rows(packed(events[at : at + 60])), np.arange(60) > 0) for at in range(0, 300, 60)]
    series, _ = count_batches(Counter(), batches, [(0, EPOCH)])
    expected = series_of(counted([event for at, event in enumerate(events) if at % 60]).tallies)
    schema = Counter().table().schema
    assert series.to_table(schema) == expected.to_table(schema)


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
            assert counter.render("a", MINUTE) == msgspec.json.encode(figures(counter, "a", MINUTE))
        counter.load(counter.table())
    conversions = figures(counter, "a", MINUTE)["c"].types["conversion"]
    assert (conversions.count, conversions.billionths) == (2**45, 2**45 * (10**15 - 1) * 1000)


def test_a_view_holds_10_000_keys_and_then_stops_growing() -> None:
    epoch, counter, sizes = Epoch(2, views={"each": ("n",)}), Counter(), []
    event = {"id": "x", "type": "conversion", "advertiser": "a", "campaign": "c", "time": MINUTE * 60_000}
    for start, end in (0, 10_000), (10_000, 10_001), (10_001, 40_000):
        counter.add(Columns.from_rows(packed([event | {"n": str(n)} for n in range(start, end)])), [(0, epoch)])
        found = figures(counter, "a", MINUTE, view="each")
        assert sum(each.events for each in found.values()) == end
        sizes.append((len(found), counter.memory_bytes))
    assert sizes[0][0] == 10_000
    assert sizes[1] == sizes[2] == (1, sizes[1][1])


@pytest.mark.parametrize("seed", range(12))
def test_a_recount_out_of_order_caps_the_same_clicks(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    if seed >= 4:
        monkeypatch.setattr("kestrel.counting.subtotal.SLICE_ROWS", seed)
        monkeypatch.setattr("kestrel.counting.subtotal._SAMPLED_EVERY", 2)
    events = traffic(Random(seed), 300)
    epoch = msgspec.structs.replace(EPOCH, rules=Rules(block_publishers=("p3",), max_clicks_per_user=2))
    batches, schedule = [Columns.from_rows(packed(events[at : at + 60]), at) for at in range(0, 300, 60)], [(0, epoch)]
    (recount := Unordered()).add(batches[3], schedule)
    for some in batches[2:3], batches[1::-1]:
        counts, _ = count_batches(worker := Uncapped(), [(each, np.ones(60, bool)) for each in some], schedule)
        subtotal = Subtotal(counts.to_table(worker.table().schema), worker.clicks(), worker.withheld)
        list(wire.unpack(wire.read(BytesIO(b"".join(wire.pack(subtotal))))).add_to(recount))
    list(recount.settle())
    recount.add(batches[4], schedule)
    assert rows(recount) == rows(counted(events, epoch))


def test_a_million_clicks_reach_a_node_in_small_pieces() -> None:
    names = pa.array(np.arange(1_000_000)).cast(pa.string())
    clicks = pa.table({"advertiser": names, "campaign": names, "minute": np.arange(len(names)), "clicker": names})
    parts = wire.read(BytesIO(b"".join(wire.pack(Subtotal(Counter().table(), {3: clicks}, {})))))
    assert max(map(len, parts)) < 1_000_000 and wire.unpack(parts).clicks[3].equals(clicks)


@pytest.mark.parametrize("most_keys", [5, 20, 10_000])
def test_a_backfill_adds_just_what_is_uncounted(most_keys: int, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tallies, "VIEW_KEYS", most_keys)
    events = traffic(Random(5), 200)
    served, whole = (series_of(counted(some).tallies) for some in (events[:40], events))
    total = with_overflow(Series.merge([served, uncounted(whole, [served])], np.add))
    assert all(total.tallies(view) == whole.tallies(view) for view in ("", *EPOCH.views))
    assert not uncounted(served, [whole])
    assert not uncounted(series_of(Counter().tallies), [])


def test_a_backfill_never_mixes_served_counts_with_those_of_other_events() -> None:
    """Bug 460. One block and the other's archive were given up."""
    events = traffic(Random(5), 200)
    served, left = (series_of(counted(some).tallies) for some in (events[:120], events[120:]))
    assert not uncounted(left, [served])
    only_view = served.within((Space("geo").prefix, Space("mix").prefix))
    total = Series.merge([only_view, uncounted(left, [only_view])], np.add)
    assert (total.tallies(), total.tallies("geo")) == (left.tallies(), served.tallies("geo"))


def test_new_rules_take_over_only_the_open_minutes() -> None:
    events, epoch = traffic(Random(6), 100), Epoch(3, views={"geo": ("country",)})
    counter, expected = counted(events), counted([each for each in events if minute_of(each) == MINUTE])
    expected.load(counted(events, epoch).table(MINUTE + 1))
    counter.take_over(counted(events, epoch), MINUTE + 1)
    assert rows(counter) == rows(expected)


def test_rows_that_are_handed_over_keep_the_memory_that_their_events_earned(monkeypatch: pytest.MonkeyPatch) -> None:
    first, taken, loaded = counted(traffic(Random(1), 50) * 200), Counter(), Counter()
    monkeypatch.setattr(tallies, "VIEW_BYTES", (0, 2**30))
    loaded.load(first.table())
    taken.tallies.take(first.tallies, MINUTE + 2)
    for counter in taken, loaded:
        counter.add(Columns.from_rows(packed(traffic(Random(2), 1))), [(0, EPOCH)])
        assert not counter.tallies.shelf
