import asyncio
from functools import partial

import pytest

from kestrel.cluster import identity, sizing
from kestrel.cluster.config import NodeConfig, Role
from kestrel.errors import Conflict
from kestrel.meta.sqlite import SqliteStore
from kestrel.settings import Settings

SECRET = "s" * 32


@pytest.fixture
async def meta(tmp_path, monkeypatch):
    monkeypatch.setattr(sizing, "QUIET_S", 0.5)
    store = SqliteStore(tmp_path / "meta")
    yield store
    await store.close()


async def join(meta, folder, name, settings=None, **fields):
    config = NodeConfig(name=name, dir=folder, secrets=(SECRET,), meta=str(folder / "meta"), machine=name, **fields)
    cluster = await identity.find_or_create(
        meta, [SECRET], settings, {}, partial(sizing.choose_partitions, meta, config)
    )
    return cluster.settings.partitions


@pytest.mark.parametrize(("stores", "partitions"), [(3, 6), (10, 10), (20, 12), (70, 20)])
async def test_a_new_cluster_has_partitions_for_its_stores(meta, tmp_path, stores, partitions):
    gateways = [join(meta, tmp_path, f"g{n}", roles=frozenset([Role.GATEWAY])) for n in range(4)]
    found = await asyncio.gather(*gateways, *(join(meta, tmp_path, f"s{n}", Settings()) for n in range(stores)))
    assert set(found) == {partitions}
    assert not await meta.list("founding/")


async def test_expected_nodes_need_not_be_counted(meta, tmp_path):
    assert await join(meta, tmp_path, "first", expected_nodes=12) == 12


def test_partitions_grow_with_the_square_root_of_a_large_cluster():
    assert [sizing.partitions_for(stores) for stores in (24, 96, 384, 683, 3000)] == [12, 24, 48, 64, 64]


async def test_a_cluster_keeps_its_partitions_and_checks_the_other_settings(meta, tmp_path):
    await identity.find_or_create(meta, [SECRET], Settings(partitions=9))
    assert await join(meta, tmp_path, "new", Settings(), expected_nodes=12) == 9
    with pytest.raises(Conflict, match="lateness"):
        await join(meta, tmp_path, "other", Settings(lateness_ms=1000))
