"""A node's folder keeps its place through all that leaves it whole, and a copy of it gets another."""

import os
import shutil
import time

import pytest
from msgspec.structs import replace

from kestrel.cluster import identity
from kestrel.cluster.config import NodeConfig
from kestrel.cluster.records import Cluster
from kestrel.log.places import place_of
from kestrel.settings import Settings
from kestrel.storage.birth import born_ns
from kestrel.storage.reserve import reserve

FILE_CLOCK_TICK_S = 0.02


@pytest.fixture
def config(tmp_path):
    config = NodeConfig(name="n1", dir=tmp_path / "n1", secrets=("secret",), meta="http://etcd.invalid", machine="m1")
    identity.claim_folder(config, Cluster("c1", Settings(), ""))
    time.sleep(FILE_CLOCK_TICK_S)
    return config


@pytest.fixture
def births(tmp_path):
    if not born_ns(tmp_path):
        pytest.skip("this file system keeps no time of birth")


@pytest.mark.parametrize("keeps_births", [True, False])
def test_a_copy_has_another_place_on_any_file_system(config, tmp_path, monkeypatch, keeps_births):
    if not keeps_births:
        monkeypatch.setattr(identity, "born_ns", lambda path: 0)
    place = identity.place(config)
    time.sleep(FILE_CLOCK_TICK_S)
    copy = replace(config, dir=shutil.copytree(config.dir, tmp_path / "copy"))
    renamed = replace(config, dir=config.dir.rename(tmp_path / "renamed"))
    assert identity.place(renamed) == place != identity.place(copy)


def test_a_copy_that_replaces_only_the_changed_files_has_another_place(config, births):
    """That is what `rsync -a` does. It leaves `identity` alone."""
    place, mark = identity.place(config), config.dir / "log" / "synced"
    time.sleep(FILE_CLOCK_TICK_S)
    shutil.copy2(mark, mark.with_name(".synced.part")).replace(mark)
    assert identity.place(config) != place


def test_a_folder_keeps_the_place_that_0_4_gave_it_through_a_new_identity_and_new_modes(config, births):
    path = config.dir / "identity"
    of_0_4 = place_of(born_ns(path))
    identity.claim_folder(config, Cluster("c1", Settings(), ""))
    identity.write_private(path, path.read_bytes())
    for each in config.dir.rglob("*"):
        each.chmod(0o750)
    assert identity.place(config) == of_0_4


def test_a_fresh_copy_keeps_its_place_through_a_power_cut(config, births, tmp_path, monkeypatch):
    identity.place(config)
    copy, synced = replace(config, dir=shutil.copytree(config.dir, tmp_path / "copy")), set()
    time.sleep(FILE_CLOCK_TICK_S)
    shutil.copy(config.dir / "identity", tmp_path / "later").replace(copy.dir / "identity")
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    name, place = identity.read_folder(copy.dir), identity.place(copy)
    for path in copy.dir / "identity", copy.dir / "place":
        if path.stat().st_ino not in synced:
            path.write_bytes(b"")
    assert (identity.read_folder(copy.dir), identity.place(copy)) == (name, place)


def test_each_copy_that_is_written_over_a_folder_gives_it_another_place(config, births, tmp_path):
    """That is what `cp -a` does."""
    (tmp_path / "trial").touch()
    if not reserve(tmp_path / "trial"):
        pytest.skip("this file system reserves no space")
    places = [identity.place(config)]
    shutil.copytree(config.dir, tmp_path / "old")
    for _ in range(2):
        time.sleep(FILE_CLOCK_TICK_S)
        shutil.copytree(tmp_path / "old", config.dir, dirs_exist_ok=True)
        places.append(identity.place(config))
    assert len(set(places)) == 3 and identity.place(config) == places[-1]
