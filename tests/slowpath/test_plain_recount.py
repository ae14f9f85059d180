"""The plain recount agrees with sound kernels, and exposes kernels that were built with an off-by-one."""

import asyncio
import random
import shutil
import subprocess
import sysconfig
from importlib.util import module_from_spec, spec_from_file_location
from pathlib import Path
from types import SimpleNamespace

import pyarrow as pa
import pytest

from kestrel.archive.plain import Sample, recount_plainly
from kestrel.audit import sampling, spotcheck
from kestrel.audit.comparison import Evidence, compare
from kestrel.billing.usage import Usage
from kestrel.billing.verifying import recount_billable
from kestrel.counting import _native
from kestrel.counting.epoch import Rules
from kestrel.slowpath.raw import recount
from kestrel.timeline.records import Placed
from tests.slowpath.traffic import RULE_SETS, Traffic
from tests.slowpath.world import MIDNIGHT, NEXT_DEFINITION, World, as_table, event

NATIVE = Path(__file__).parents[2] / "src/kestrel/counting/native"
OLD = MIDNIGHT - 100
PLANTED = {
    "ranks.c": ("Ranks", "entry->seen > clicks->cap", "entry->seen >= clicks->cap"),
    "id_table.h": ("mark_ids", "Py_MAX(minute - window,", "Py_MAX(minute - window + 1,"),
}


@pytest.fixture(autouse=True)
def seeded() -> None:
    random.seed(1)


@pytest.fixture(scope="module")
def planted(tmp_path_factory: pytest.TempPathFactory):
    """The native module with both bugs. Each lies in a kernel of its own."""
    folder = shutil.copytree(NATIVE, tmp_path_factory.mktemp("planted") / "native")
    for name, (_, right, wrong) in PLANTED.items():
        source = (folder / name).read_text()
        assert right in source
        (folder / name).write_text(source.replace(right, wrong))
    includes = [f"-I{path}" for path in (sysconfig.get_path("include"), pa.get_include())]
    library = folder / "_native.so"
    subprocess.run(
        [
            "cc",
            "-std=gnu11",
            "-O1",
            "-shared",
            "-fPIC",
            "-fvisibility=hidden",
            *includes,
            *folder.glob("*.c"),
            "-o",
            library,
        ],
        check=True,
    )
    return module_from_spec(spec_from_file_location("planted._native", library))


def audit(world: World, advertiser: str | None = None):
    return compare(world.store, Evidence.of(world.timeline, advertiser, OLD - 50, world.timeline.exact_until))


@pytest.mark.parametrize("definition", [1, NEXT_DEFINITION])
@pytest.mark.parametrize("rules", RULE_SETS)
def test_it_agrees_with_sound_kernels(tmp_path: Path, tiny_sizes, monkeypatch, rules: Rules, definition: int) -> None:
    world, traffic = World(tmp_path), Traffic(3)
    for _ in range(3):
        world.send(*(traffic.draw(OLD + n % 12, OLD, OLD + 12) for n in range(80)))
        world.settle()
    world.replay(rules, OLD + 4, definition)
    whole = audit(world)
    assert (whole.different, whole.sampled) == (0, whole.events)
    epoch, through = world.timeline.schedule[-1][1], world.timeline.archived
    for sample in Sample(OLD + 5, OLD + 7), Sample(OLD + 5, OLD + 9, "a\0"), Sample(OLD + 4, OLD + 8, "whale", "c"):
        expected = {window: counts for window, counts in world.expected().items() if sample.holds(window)}
        found = recount_plainly(world.store, world.files("archive"), 3, sample, epoch, through)[""]
        assert {window: tuple(counts.values()) for window, counts in found.items()} == expected != {}
    monkeypatch.setattr(sampling, "SAMPLE_EVENTS", 3)
    part = audit(world)
    assert part.different == 0 < part.sampled < part.events


@pytest.mark.parametrize("how", ["closed", "amended", "replayed"])
@pytest.mark.parametrize("source", PLANTED)
def test_an_off_by_one_in_a_kernel_is_caught(tmp_path: Path, monkeypatch, planted, source: str, how: str) -> None:
    kernel, capped = PLANTED[source][0], Rules(max_clicks_per_user=2)
    monkeypatch.setattr(_native, kernel, getattr(planted, kernel))
    world = World(tmp_path, rules=None if how == "replayed" else capped, now=MIDNIGHT if how == "amended" else OLD)
    world.send(*(event(f"k{n}", OLD, "click", user="u") for n in range(3)), event("again", OLD))
    world.wait(3)
    world.send(event("again", OLD + 3))
    world.wait(10)
    world.settle()
    if how == "replayed":
        world.replay(capped, OLD)
    timeline, files = world.timeline, world.files("archive", "block")
    scope = world.store, timeline.settings, files, "a", OLD, OLD + 4, timeline.epoch_of(OLD), timeline.archived
    assert as_table(recount(*scope)) != world.expected(), "the kernels' own recount shares the bug"

    assert audit(world).different == audit(world, "a").different == 1
    assert recount_billable(*scope, [OLD]) == {OLD: {"c": Usage(1, 2)}}

    async def run(function, *arguments):
        return function(world.store, *arguments)

    world.publish(Placed(dict.fromkeys(timeline.files, ("n0",))))
    checks = spotcheck.SpotChecks("n0", {}, run)
    for _ in range(20):
        asyncio.run(checks.check(SimpleNamespace(number=0, timeline=timeline)))
    assert "differ from a plain recount" in checks.alarm


def test_one_amended_window_among_many_is_always_sampled(tmp_path: Path, monkeypatch, planted) -> None:
    monkeypatch.setattr(_native, "Ranks", planted.Ranks)
    monkeypatch.setattr(sampling, "SAMPLE_EVENTS", 5)
    world = World(tmp_path, rules=Rules(block_publishers=("p",), max_clicks_per_user=1), now=OLD)
    for minute in range(OLD, OLD + 10):
        world.send(*(event(f"{minute}", minute, "click", f"a{n}", publisher="p") for n in range(50)))
        world.wait(1)
    world.wait(5)
    world.settle()
    assert not audit(world).different
    world.send(event("late", OLD + 4, "click", "a7", user="u"))
    world.settle()
    assert all(audit(world).different == 1 for _ in range(5))


def test_a_large_amended_window_takes_no_other_kinds_sample(tmp_path: Path, monkeypatch, planted) -> None:
    """Bug 1770. Every window is far larger than a sample, and the cap decided none of the amended one's events."""
    monkeypatch.setattr(_native, "Ranks", planted.Ranks)
    monkeypatch.setattr(sampling, "SAMPLE_EVENTS", 1)
    world = World(tmp_path, rules=Rules(max_clicks_per_user=2), now=OLD)
    world.send(*(event(f"i{n}", OLD) for n in range(500)))
    world.wait(1)
    world.send(*(event(f"k{n}", OLD + 1, "click", user="u") for n in range(500)))
    world.wait(5)
    world.settle()
    world.send(event("late", OLD))
    world.settle()
    timeline, files = world.timeline, world.files("archive", "block")
    scope = world.store, timeline.settings, files, "a", OLD, OLD + 2, timeline.epoch_of(OLD), timeline.archived
    for _ in range(5):
        assert recount_billable(*scope, [OLD]) == {OLD: {"c": Usage(501, 2)}}
        assert audit(world).different == 1
