"""Runs the queries of docs/archive.md and examples/recount.sql, as they stand there."""

import re
import shutil
from datetime import UTC
from pathlib import Path

import duckdb
import pytest

from kestrel.counting import reference
from kestrel.counting.epoch import Epoch, Rules
from kestrel.settings import Settings
from kestrel.slowpath.compaction import compact, plan_compaction
from tests.counting.test_as_logged import NETWORKS, USERS, logged_addresses
from tests.slowpath.traffic import RULE_SETS, Traffic
from tests.slowpath.world import MIDNIGHT, SETTINGS, Table, World, event

ROOT = Path(__file__).parents[2]
FIRST_LOOK, SET_UP = re.findall(r"```sql\n(.*?)```", (ROOT / "docs/archive.md").read_text(), re.S)
QUERY = (ROOT / "examples/recount.sql").read_text()
DOCUMENTED = Rules(("p7",), (), ("203.0.113.0/24",), ("bot",), 5)


def audit(**variables: object) -> Table:
    with duckdb.connect(config={"threads": 1}) as database:
        database.execute(SET_UP)
        for name, value in variables.items():
            cast = "::VARCHAR[]" if name.startswith("block_") else ""
            database.execute(f"SET VARIABLE {name} = $1{cast}", [value])
        rows = database.execute(QUERY).fetchall()
    return {(row[0], row[1], int(row[2].replace(tzinfo=UTC).timestamp()) // 60): row[3:] for row in rows}


def fill(world: World) -> None:
    """Leaves merged files beside the ones that they replaced."""
    traffic = Traffic(7)
    for now in range(MIDNIGHT, MIDNIGHT + 24):
        world.send(*(traffic.draw(now - traffic.random.choice([0, 0, 1, 5]), 0, now) for _ in range(40)))
        world.wait(1)
        world.settle()
    while job := plan_compaction(world.timeline):
        world.publish(compact(world.store, job))
    assert any(file.level for file in world.files("archive"))


def test_it_gives_the_served_counts_from_every_copy(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    settings = Settings(lateness_ms=SETTINGS.lateness_ms)
    world = World(tmp_path / "kestrel-data/n0/files", settings, DOCUMENTED)
    fill(world)
    shutil.copytree(tmp_path / "kestrel-data/n0", tmp_path / "kestrel-data/n1")
    monkeypatch.chdir(tmp_path)
    world.check()
    assert audit(definition=1) == world.expected()


def test_the_first_look_counts_each_event_once(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    world, traffic = World(tmp_path / "kestrel-data/n0/files", SETTINGS, Rules()), Traffic(7)
    world.send(*(traffic.draw(MIDNIGHT, 0, MIDNIGHT) for _ in range(200)))
    world.wait(10)
    world.settle()
    monkeypatch.chdir(tmp_path)
    assert sum(row[-1] for row in duckdb.sql(FIRST_LOOK).fetchall()) == sum(map(sum, world.expected().values())) > 0


@pytest.mark.usefixtures("tiny_sizes")
def test_it_follows_any_rules_and_position(world: World) -> None:
    fill(world)
    files = [str(world.store.path(file.name)) for file in world.files("archive")]
    for through, rules in enumerate(RULE_SETS, world.timeline.archived // 2):
        lists = {name: getattr(rules, name) for name in rules.__struct_fields__ if name != "custom"}
        got = audit(files=files, through=through, definition=1, dedup_minutes=SETTINGS.dedup_minutes, **lists)
        assert got == world.expected(through, Epoch(2, rules)), rules


@pytest.mark.parametrize("definition", reference.VERSIONS)
def test_it_reads_addresses_and_users_as_each_definition_does(world: World, definition: int) -> None:
    events = [
        event(f"e{n}", MIDNIGHT, type="click", campaign=f"c{n // 8}", ip=ip, user=USERS[n // 2 % len(USERS)])
        for n, ip in enumerate(logged_addresses(1, 1500))
    ]
    world.send(*events)
    world.wait(20)
    world.settle()
    files = [str(world.store.path(file.name)) for file in world.files("archive")]
    for networks in NETWORKS:
        judge = reference.VERSIONS[definition](Rules(block_ips=networks, max_clicks_per_user=1))
        got = audit(files=files, definition=definition, block_ips=networks, max_clicks_per_user=1)
        assert got == reference.count(events, lambda _, judge=judge: judge), networks
    users = tuple(filter(None, USERS[::2]))
    judge = reference.VERSIONS[definition](Rules(block_users=users))
    got = audit(files=files, definition=definition, block_users=users, block_ips=(), max_clicks_per_user=None)
    assert got == reference.count(events, lambda _: judge)
