"""The disks of `--machines` really lose what was not synced."""

import asyncio
import ctypes
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import run

import pytest

from checks.history.disks import Disk
from checks.history.process import Process

CLONE_NEWNS = 0x20000


def test_a_power_cut_keeps_only_what_was_synced(tmp_path):
    def story():
        if not (shutil.which("mkfs.ext4") and Path("/dev/loop-control").exists()):
            pytest.skip("needs mkfs.ext4 and loop devices")
        if ctypes.CDLL(None).unshare(CLONE_NEWNS) or run(["mount", "--make-rprivate", "/"]).returncode:
            pytest.skip("needs the right to mount")
        disk = Disk(tmp_path / "cluster" / "node", tmp_path)
        with (disk.folder / "log").open("wb", buffering=0) as log:
            log.write(b"synced")
            os.fsync(log.fileno())
            log.seek(0)
            log.write(b"overwritten, and longer")
        (disk.folder / "new").write_text("never synced")
        asyncio.run(Process("node", [], tmp_path / "output", disk=disk).lose_power())
        return {path.name: path.read_bytes() for path in disk.folder.iterdir()}

    with ThreadPoolExecutor(1) as thread:  # The mounts are that thread's own, and end with it.
        assert thread.submit(story).result() == {"log": b"synced"}
