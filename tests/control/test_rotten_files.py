"""A file's name and size say nothing of its bytes, and one that is still being copied is not damaged."""

import os
import random
import time
from types import SimpleNamespace

import pytest

from kestrel.storage.copies import Copies
from tests.cluster import event, wait_until
from tests.control.test_safe_to_go_on import EVENTS, problems, readable, replace_disk, save_old_events, settles
from tests.known_bugs.clusters import counted
from tests.serving.reading import save, this_minute
from tests.storage.test_lost_files import delete_everywhere


def copies(cluster, nodes="012"):
    return [*cluster.dir.glob(f"n[{nodes}]/files/0/*.parquet")]


def test_the_wait_ends_only_once_rotten_copies_are_replaced(start_cluster):
    cluster = start_cluster("--partitions", "1")
    start = save_old_events(cluster, 3)
    settles(cluster)
    sound = {path: path.read_bytes() for path in copies(cluster, "12")}
    for path, data in sound.items():
        with path.open("r+b") as file:
            file.seek(len(data) // 2)
            file.write(bytes([data[len(data) // 2] ^ 1]))
    settles(cluster)
    assert sound and all(path.read_bytes() == data for path, data in sound.items() if path.exists())
    replace_disk(cluster, 0)
    wait_until(lambda: readable(cluster, start) == EVENTS, "the raw events")


@pytest.mark.parametrize("how", ["slowly", "as a file that was set aside"])
def test_a_lost_archive_that_is_put_back_is_used(start_cluster, how):
    cluster = start_cluster("--partitions", "1")
    start = save_old_events(cluster, 3)
    settles(cluster)
    target = copies(cluster, "0")[0]
    data, name = target.read_bytes(), f"0/{target.name}"
    delete_everywhere(cluster, name)
    wait_until(lambda: f"no copy of {name}" in problems(cluster), "status to name the file", 120)
    if how == "slowly":
        for size in range(0, len(data), piece := len(data) // 600 + 1):
            with target.open("ab") as file:
                file.write(data[size : size + piece])
            time.sleep(0.01)
    else:
        target.with_name(f"{target.name}.damaged").write_bytes(data)
    assert cluster.cli("cluster", "accept-loss", name).returncode == 1
    wait_until(lambda: readable(cluster, start) == EVENTS, "the raw events")


def test_a_copy_that_had_paused_while_its_file_was_given_up_is_listed_again(start_cluster):
    cluster = start_cluster("--partitions", "1")
    start = save_old_events(cluster, 3)
    settles(cluster)
    target = copies(cluster, "0")[0]
    data, name = target.read_bytes(), f"0/{target.name}"
    delete_everywhere(cluster, name)
    wait_until(lambda: f"no copy of {name}" in problems(cluster), "status to name the file", 120)
    (part := target.with_name(f"{target.name}.damaged")).write_bytes(data[: len(data) // 2])
    os.utime(part, (time.time() - 12,) * 2)
    assert cluster.cli("cluster", "accept-loss", name).returncode == 0
    part.write_bytes(data)
    wait_until(lambda: readable(cluster, start) == EVENTS, "the raw events")
    assert cluster.post("/v1/audit", {"from": start, "to": start + 3_600_000}).json()["ok"]


def test_the_wait_ends_only_once_rotten_logs_are_replaced(start_cluster):
    cluster, start = start_cluster("--partitions", "1"), this_minute()
    noise = [random.Random(n).randbytes(500).hex() for n in range(10_000)]
    for first in range(0, len(noise), 1000):  # Past what one turn of the scrub reads.
        save(cluster, [event(f"e{n}", time=start, noise=noise[n]) for n in range(first, first + 1000)])
    settles(cluster)
    for node in 1, 2:
        with max(cluster.node_dir(node).glob("log/*.wal"), key=lambda path: path.stat().st_size).open("r+b") as file:
            at = len((data := file.read()).rstrip(b"\0")) * 9 // 10
            os.pwrite(file.fileno(), bytes([data[at] ^ 1]), at)
    settles(cluster)
    replace_disk(cluster, 0)
    wait_until(lambda: counted(cluster, start) == len(noise), "all saved events")


@pytest.mark.parametrize("suffix", ["", ".damaged"])
def test_a_copy_that_grows_is_arriving_although_a_pause_had_it_set_aside(tmp_path, suffix):
    (tmp_path / f"f{suffix}").write_bytes(b"half")
    copies = SimpleNamespace(store=SimpleNamespace(path=tmp_path.joinpath))
    assert Copies.is_arriving(copies, SimpleNamespace(name="f", size=8))
    os.utime(tmp_path / f"f{suffix}", (0, 0))
    assert not Copies.is_arriving(copies, SimpleNamespace(name="f", size=8))
