"""Which new sources the cluster takes, and what it gives up when it has no room."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from kestrel.errors import Conflict, Invalid
from kestrel.sources import registry
from kestrel.sources.wire import BLOCKS, SPAN, Claim, Fingerprint, Source


def source(first_row, spans, salt=b""):
    """Each span is an advertiser's number and two times."""
    fingerprint = Fingerprint(1, (first_row,), salt, {}, 5, b"", bytes(8 * BLOCKS), b"")
    array = np.array(spans, SPAN)
    return Source(fingerprint, int(array["first"].min()), int(array["last"].max()), array.tobytes())


def record(stored, upgraded=0, oldest=0, imported_before=False, apart_from=(), new_times=(), **sources):
    stored |= registry.changes_for(
        Claim(sources, imported_before, [*apart_from], dict(new_times)), stored, upgraded, oldest
    )
    for name in [name for name, value in stored.items() if not value]:
        del stored[name]


def overlap(one, other):
    ours, theirs = (np.frombuffer(each.spans, SPAN).tolist() for each in (one, other))
    if not (ours and theirs):
        return one.first <= other.last and other.first <= one.last
    return any(a[0] == b[0] and a[1] <= b[2] and b[1] <= a[2] for a in ours for b in theirs)


def test_a_new_source_is_refused_exactly_if_a_plain_comparison_finds_a_rival():
    draw, refusals = random.Random(1), 0
    for _ in range(60):
        stored, known = {}, {}
        for number in range(20):
            salt, claimed, must_refuse = draw.choice([b"", b"", b"1", b"2"]), {}, False
            for file in range(draw.randrange(1, 4)):
                starts = {draw.choice([0, 7, 2**63, 2**64 - 1]): 10**13 - draw.randrange(99) for _ in range(2)}
                spans = [(key, start, start + draw.choice([0, 1, 9])) for key, start in starts.items()]
                new = source(bytes([draw.randrange(90)]), spans, salt)
                new = replace(new, spans=b"") if draw.random() < 0.1 else new
                for name, other in (known | claimed).items():
                    is_alike = other.fingerprint.first_rows == new.fingerprint.first_rows
                    if salt in (b"", other.fingerprint.salt):
                        must_refuse |= is_alike or (name in known and overlap(new, other))
                claimed[f"{number}/{file}"] = new
            if must_refuse:
                refusals += 1
                with pytest.raises(Conflict, match="--id-salt"):
                    record(stored, **claimed)
            else:
                record(stored, **claimed)
                known |= claimed
            assert stored.keys() == known.keys()
    assert 200 < refusals < 1000


def test_events_from_before_an_upgrade_need_a_declaration():
    old = source(b"a", [(1, 99, 200)])
    with pytest.raises(Conflict, match=r"--id-salt.*never imported"):
        record({}, upgraded=100, log=old)
    with pytest.raises(Conflict, match="before the cluster"):
        record({}, upgraded=100, imported_before=True, log=old)
    record(stored := {}, log=old)
    record(stored, upgraded=100, log=replace(old, fingerprint=replace(old.fingerprint, version=2, rows=6)))
    record(stored, upgraded=100, salted=source(b"a", [(1, 99, 200)], b"salt"))
    record(stored, upgraded=100, later=source(b"b", [(2, 100, 200)]))
    assert [registry.decode(each).fingerprint.rows for each in stored.values()] == [6, 5, 5]


@pytest.mark.parametrize("change", [{"salt": b"s"}, {"first_rows": (b"b",)}, {"rows": 4}])
def test_no_claim_changes_the_ids_of_a_known_source(change):
    record(stored := {}, log=(old := source(b"a", [(1, 1, 2)])))
    with pytest.raises(Invalid, match="must keep"):
        record(stored, log=replace(old, fingerprint=replace(old.fingerprint, version=2, **change)))


def test_a_full_registry_first_widens_spans_and_forgets_only_what_has_expired(monkeypatch):
    def day(number):
        return {f"day{number}": source(bytes([number]), [(key, 10 * number, 10 * number + 9) for key in range(50)])}

    monkeypatch.setattr(registry, "STORED_BYTES", 4000)
    stored = {}
    for number in range(4):
        record(stored, **day(number))
    assert [bool(registry.decode(each).spans) for each in stored.values()] == [False, False, True, True]
    with pytest.raises(Conflict, match="overlaps the source 'day0'"):
        record(stored, copy=source(b"copy", [(7, 5, 5)]))
    with pytest.raises(Conflict, match="no room"):
        for number in range(4, 99):
            record(stored, **day(number))
    assert "day0" in stored
    record(stored, oldest=20, **day(99))
    assert "day0" not in stored and {"day2", "day99"} <= stored.keys()


@pytest.mark.parametrize("first_row", [b"a", b"b"])
def test_no_error_advises_a_new_salt_for_rows_that_an_earlier_release_may_have_imported(first_row):
    record(stored := {}, upgraded=100, east=source(b"a", [(1, 10, 20)], b"salt"))
    with pytest.raises(Conflict, match="before the cluster"):
        record(stored, upgraded=100, west=source(first_row, [(1, 15, 25)]))
    with pytest.raises(Conflict, match="only the rows that were never imported"):
        record(stored, upgraded=100, west=source(first_row, [(1, 15, 25)], b"salt"))


def test_a_source_grows_into_another_only_once_they_are_declared_to_differ():
    def grown(name, last):
        old = registry.decode(stored[name])
        fingerprint = replace(old.fingerprint, version=old.fingerprint.version + 1)
        return {name: replace(source(b"", [(1, old.first, last)]), fingerprint=fingerprint)}

    stored = {}
    for at, name in enumerate("abcde"):
        record(stored, **{name: source(name.encode(), [(1, 10 * at, 10 * at + 5)], b"salt" * (name == "c"))})
    record(stored, **grown("a", 9))
    with pytest.raises(Conflict, match="'a' has grown to overlap the source 'b'"):
        record(stored, **grown("e", 99), **grown("a", 10))
    record(stored, apart_from="b", **grown("a", 10))
    for name in "ab":
        with pytest.raises(Conflict, match="has grown to overlap"):
            record(stored, new_times={name: (10, 19)}, **grown(name, 19))
    record(stored, new_times={"a": (16, 29)}, **grown("a", 29))
    with pytest.raises(Conflict, match="--apart-from 'd'"):
        record(stored, apart_from="b", **grown("a", 30))
    record(stored, new_times={"a": (30, 30)}, **grown("a", 30), **grown("d", 36))
    record(stored, new_times={"a": (31, 35)}, **grown("a", 35))


def test_growth_into_a_source_with_a_widened_span_is_refused(monkeypatch):
    ours, theirs = source(b"a", [(1, 10, 30)]), source(b"b", [(key, 10, 20) for key in range(2, 50)])
    record(stored := {}, theirs=theirs)
    monkeypatch.setattr(registry, "STORED_BYTES", len(registry.encode(ours)) + len(registry.encode(theirs)))
    record(stored, ours=ours)
    assert not registry.decode(stored["theirs"]).spans
    grown = source(b"a", [(1, 10, 30), (2, 10, 20)])
    with pytest.raises(Conflict, match="has grown to overlap"):
        record(stored, ours=replace(grown, fingerprint=replace(grown.fingerprint, version=2, rows=9)))
