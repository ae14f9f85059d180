"""Once two sources overlap, or seem to, one may take in the other's rows."""

from msgspec.structs import replace

from kestrel.errors import Conflict
from kestrel.sources import registry
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_source_registry import record, source
from tests.loading.test_sources import load  # noqa: F401


@known_bug("sources that were declared to differ are not compared again")
def test_rows_of_a_source_that_was_declared_to_differ_can_not_be_appended(load):  # noqa: F811
    ours, theirs = load.rows[:4] + load.rows[8:10], load.rows[4:8]
    assert not (load(ours[:4]) or load(theirs, source="2") or load(ours, "--apart-from", f"{load.name}2"))
    assert load.clicks == 10
    error = load(ours + theirs)
    assert load.clicks == (10 if error else 14)
    require(error, "four rows count twice")


@known_bug("a full registry keeps one span for all advertisers, so the two seem to have overlapped before")
def test_growth_into_a_source_with_a_widened_span_is_refused(monkeypatch):
    ours, theirs = source(b"a", [(1, 10, 30)]), source(b"b", [(key, 10, 20) for key in range(2, 50)])
    record(stored := {}, theirs=theirs)
    monkeypatch.setattr(registry, "STORED_BYTES", len(registry.encode(ours)) + len(registry.encode(theirs)))
    record(stored, ours=ours)
    assert not registry.decode(stored["theirs"]).spans
    grown = source(b"a", [(1, 10, 30), (2, 10, 20)])
    try:
        record(stored, ours=replace(grown, fingerprint=replace(grown.fingerprint, version=2, rows=9)))
    except Conflict as error:
        assert "has grown to overlap" in str(error)
    require(registry.decode(stored["ours"]).fingerprint.version == 1, "the growth was taken")
