import os

import psutil
import pytest

from kestrel import resources
from kestrel.limits import MIB


def machine(root, groups, files):
    for name, text in {"proc/self/cgroup": groups, **{f"sys/fs/cgroup/{k}": v for k, v in files.items()}}.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(f"{text}\n")
    return root


def version_2(folder):
    stat = f"anon {60 * MIB}\nactive_file {10 * MIB}\ninactive_file {20 * MIB}"
    files = {"memory.max": 100 * MIB, "memory.current": 90 * MIB, "memory.stat": stat, "cpu.max": "50000 100000"}
    return {folder + name: text for name, text in files.items()}


VERSION_1 = {
    "memory/memory.limit_in_bytes": 100 * MIB,
    "memory/memory.usage_in_bytes": 90 * MIB,
    "memory/memory.stat": f"inactive_file 0\ntotal_active_file {10 * MIB}\ntotal_inactive_file {20 * MIB}",
    "cpu/cpu.cfs_quota_us": 100000,
    "cpu/cpu.cfs_period_us": 100000,
}


@pytest.mark.parametrize(
    ("groups", "files"),
    [
        ("0::/", version_2("")),
        ("0::/pod/box", version_2("pod/") | {"pod/box/memory.max": "max", "pod/box/cpu.max": "max 100000"}),
        ("0::/", version_2("") | {"memory.max": "max", "memory.high": 100 * MIB}),
        ("0::/", version_2("") | {"memory.max": 200 * MIB, "memory.high": 100 * MIB}),
        ("0::/", version_2("") | {"memory.high": 200 * MIB}),
        ("4:memory:/docker/abc\n2:cpu,cpuacct:/docker/abc\n0::/", VERSION_1),
    ],
    ids=["a container", "a limit on a parent", "only high", "high is lower", "max is lower", "version 1"],
)
def test_a_control_groups_limits_count_and_its_page_cache_is_free(tmp_path, groups, files):
    root = machine(tmp_path, groups, files)
    assert (resources.free_memory(root), resources.cores(root)) == (40 * MIB, 1)
    assert resources.total_memory(root) == 100 * MIB


def test_without_limits_the_machines_figures_count(tmp_path):
    unlimited = VERSION_1 | {"memory/memory.limit_in_bytes": 2**63 - 4096, "cpu/cpu.cfs_quota_us": -1}
    for root in tmp_path / "nothing", machine(tmp_path, "4:memory:/\n2:cpu:/", unlimited):
        assert resources.free_memory(root) == pytest.approx(psutil.virtual_memory().available, rel=0.2)
        assert resources.cores(root) == len(os.sched_getaffinity(0))


def test_a_file_in_memory_needs_no_support_from_python_and_is_not_inherited(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    with open(resources.memory_file("test"), "r+b", 0) as file:
        file.write(b"shared")
        assert os.pread(file.fileno(), 10, 0) == b"shared" and not os.get_inheritable(file.fileno())
    with pytest.raises(OSError, match="Invalid argument"):
        resources.memory_file("too long" * 100)
