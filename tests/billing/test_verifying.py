"""Verifying an invoice that adjusts many short periods: how much it reads, and that it still checks each of them."""

import asyncio
import contextlib
import json
from collections import Counter
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from msgspec.structs import replace

from kestrel.archive import plain, scan
from kestrel.audit import sampling
from kestrel.billing import leader, verifying
from kestrel.billing.books import Invoice, View, ids_by_period
from kestrel.errors import Expired
from kestrel.settings import MINUTE_MS
from kestrel.timeline.absences import Absence
from kestrel.workers.scales import Scales
from tests.billing.accountant import USD, Accountant
from tests.serving.world import HISTORY, START, World

MINUTES = range(START - HISTORY, START)


def verify(world: World, invoice: Invoice) -> dict[str, Any]:
    """By the leader's own code, with its jobs run in place."""

    async def read(lane: str, job: Any, *arguments: Any) -> Any:
        return job(world.store, *arguments)

    async def confirmed(*_: object) -> Any:
        return SimpleNamespace(number=0, timeline=world.timeline)

    workers = SimpleNamespace(read=read, turn=lambda *_: contextlib.nullcontext(), scales=Scales())
    node: Any = SimpleNamespace(workers=workers, view=SimpleNamespace(settings=world.timeline.settings))
    outbox: Any = SimpleNamespace(check_room=lambda _: None, offer=lambda _, pieces: json.loads(b"".join(pieces)))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(leader.source, "confirmed", confirmed)
        return asyncio.run(leader.Clerk(node, outbox).verify(leader.Verify(0, ids(world)[invoice.period])))


def ids(world: World) -> dict[tuple[int, int], str]:
    return ids_by_period(View.of(world.timeline, "a1").invoices(world.store, Invoice))


def names(world: World, *minutes: int) -> list[str]:
    return [ids(world)[minute, minute + 1] for minute in minutes]


def adjusting(folder: Path, late: dict[int, int] | None = None) -> tuple[World, Invoice]:
    """Each minute is invoiced by itself, and then gets a late click, or as many as `late` says."""
    world = World(folder, 1)
    accountant = Accountant(world)
    world.settle()
    for minute in MINUTES:
        accountant.issue(minute, minute + 1)
    click, clicks = {"type": "click", "advertiser": "a1", "campaign": "c"}, dict.fromkeys(MINUTES, 1) | (late or {})
    world.accept([click | {"id": f"{at} {n}", "time": at * MINUTE_MS} for at in MINUTES for n in range(clicks[at])])
    world.settle()
    invoice = accountant.issue(START, START + 1)
    assert len(invoice.adjustments) == sum(map(bool, clicks.values()))
    return world, invoice


def calls_of(monkeypatch: pytest.MonkeyPatch, module: object, name: str) -> list[tuple[Any, ...]]:
    calls, function = [], getattr(module, name)
    monkeypatch.setattr(module, name, lambda *arguments: calls.append(arguments) or function(*arguments))
    return calls


def test_an_archive_is_not_read_again_for_each_period(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    world, invoice = adjusting(tmp_path)
    natively, plainly = calls_of(monkeypatch, scan, "GroupReader"), calls_of(monkeypatch, plain, "_opened")
    assert verify(world, invoice)["ok"]
    # Two passes and four, for the invoice's own period and for all the others.
    assert max(Counter(natively).values()) <= 2 * 2
    assert max(Counter(path for _, _, path in plainly).values()) <= 2 * 4


def test_each_period_is_sampled_as_if_it_were_alone(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Together the small ones are too large to be checked whole."""
    large, unchanged = MINUTES[5:7], MINUTES[9]
    world, invoice = adjusting(tmp_path, {**dict.fromkeys(large, 9), unchanged: 0})
    monkeypatch.setattr(sampling, "SAMPLE_EVENTS", 1)
    calls = calls_of(monkeypatch, sampling, "recount_plainly")
    assert verify(world, invoice)["ok"]
    sampled = {minute: sample.campaign for _, _, _, sample, *_ in calls for minute in range(sample.start, sample.end)}
    assert sampled == {minute: "c" if minute in large else None for minute in (*MINUTES, START) if minute != unchanged}


def test_only_so_much_is_joined(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    world, invoice = adjusting(tmp_path)
    monkeypatch.setattr(verifying, "JOINED_RECORDS", 10)
    monkeypatch.setattr(sampling, "JOINED_EVENTS", 4)
    natively, plainly = calls_of(monkeypatch, sampling, "recount"), calls_of(monkeypatch, sampling, "recount_plainly")
    assert verify(world, invoice)["ok"]
    assert max(end - start for _, _, _, _, start, end, *_ in natively) == 10
    assert max(sample.end - sample.start for _, _, _, sample, *_ in plainly) == 4


def test_differences_of_neighbours_do_not_cancel(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    world, invoice = adjusting(tmp_path, {MINUTES[3]: 2})

    def miscount(*arguments: Any, **options: Any) -> sampling.Recount:
        recount = sampling.checked_recount(*arguments, **options)
        recount.counts.values[1, recount.counts.minute == MINUTES[3]] -= 1
        recount.counts.values[1, recount.counts.minute == MINUTES[4]] += 1
        return recount

    monkeypatch.setattr(verifying, "checked_recount", miscount)
    verdict = verify(world, invoice)
    assert not verdict["ok"]
    assert {each["invoice"] for each in verdict["differences"]} == {*names(world, *MINUTES[3:5])}


def test_only_the_periods_without_records_are_left_out(tmp_path: Path) -> None:
    world, invoice = adjusting(tmp_path)
    timeline = world.timeline
    lost = replace(timeline.select("archive")[0], name="0/lost.parquet")
    timeline.floor = MINUTES[2]
    timeline.absent[lost.name] = Absence(lost, MINUTES[20], MINUTES[22], accepted=True)
    verdict = verify(world, invoice)
    assert (verdict["ok"], verdict["expired"]) == (True, names(world, *MINUTES[:2], *MINUTES[20:22]))
    timeline.absent[lost.name] = Absence(lost, START, START + 1, accepted=True)
    with pytest.raises(Expired, match="shown but not verified"):
        verify(world, invoice)


@pytest.mark.parametrize("seed", range(6))
def test_joined_periods_keep_their_own_epochs_and_rates(tmp_path: Path, seed: int) -> None:
    world = World(tmp_path, seed)
    accountant = Accountant(world)
    draw, click = world.random, {"type": "click", "advertiser": "a1", "campaign": "c"}
    world.settle()
    for start in draw.sample(MINUTES[::3], len(MINUTES[::3])):
        accountant.issue(start, start + 3)
    for start in range(START, START + 3):
        late = [click | {"id": f"{start} {at}", "time": at * MINUTE_MS} for at in MINUTES]
        world.accept([each | {"publisher": draw.choice(("p1", "p2", "p4"))} for each in late])
        for _ in range(3):
            world.replay()
            world.settle()
        accountant.set_rates(replace(USD, cpc=str(draw.randint(1, 99))), draw.choice(MINUTES))
        accountant.issue(start, start + 1)
    assert max(len(invoice.adjustments) for invoice in accountant.issued) > 5
    assert len({epoch for charge in accountant.issued[-1].adjustments for _, _, epoch in charge.epochs}) > 1
    for invoice in accountant.issued:
        verdict = verify(world, invoice)
        assert (verdict["ok"], verdict["expired"]) == (True, [])
