"""The local cluster that a run starts for itself."""

import asyncio
import json
import os
import signal
import subprocess
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from kestrel.bench import faults
from kestrel.bench.plan import Access
from kestrel.errors import Unavailable
from kestrel.python import python_module

_START_S = 600.0
_STOP_S = 60.0


@dataclass(frozen=True)
class LocalCluster:
    directory: Path
    pid: int

    def description(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_bytes())

    def access(self) -> Access:
        description = self.description()
        return Access(tuple(description["gateways"]), description["admin_token"])

    def kill(self, node: int) -> None:
        os.killpg(self.description()["nodes"][node]["pid"], signal.SIGKILL)

    def disk_bytes(self) -> dict[str, int]:
        """By file name extension, over all nodes."""
        sizes: dict[str, int] = {}
        for node in self.description()["nodes"]:
            for path in Path(node["dir"]).rglob("*"):
                with suppress(FileNotFoundError):
                    if path.is_file():
                        kind = path.suffix.removeprefix(".") or "other"
                        sizes[kind] = sizes.get(kind, 0) + path.stat().st_blocks * 512
        return sizes


@asynccontextmanager
async def local_cluster(
    directory: Path, flags: list[str], with_faults: bool = False, kestrel: Sequence[str] = ()
) -> AsyncIterator[LocalCluster]:
    """`kestrel` is the command of another installation, to start in place of this one."""
    directory.mkdir(parents=True, exist_ok=True)
    log, began = directory / "bench-cluster.log", time.time()
    command = [*(kestrel or python_module("kestrel")), "up", "--dir", str(directory), *flags]
    env = {**os.environ, **(faults.environment(directory) if with_faults else {})}
    with log.open("wb") as output:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.STDOUT, env=env)
    try:
        while not _written_since(directory / "cluster.json", began):
            if process.poll() is not None or time.time() > began + _START_S:
                raise Unavailable(f"the cluster did not start:\n{log.read_text(errors='replace')[-2000:]}")
            await asyncio.sleep(0.1)
        yield LocalCluster(directory, process.pid)
    finally:
        process.terminate()
        try:
            process.wait(_STOP_S)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()


def _written_since(path: Path, moment: float) -> bool:
    try:
        return path.stat().st_mtime >= moment
    except FileNotFoundError:
        return False
