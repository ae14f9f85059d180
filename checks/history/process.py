"""A program that the check starts, signals and ends."""

import asyncio
import contextlib
import os
import signal
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

from .disks import Disk


@dataclass
class Process:
    """The leader of a process group."""

    name: str
    command: list[str]
    log: Path
    pid: int = 0
    env: dict[str, str] = field(default_factory=dict)
    disk: Disk | None = None
    group: int | None = None
    """The group that it runs as, by which the packet filter tells its connections."""
    _child: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with self.log.open("ab") as log:
            options = {"env": {**os.environ, **self.env}, "group": self.group, "start_new_session": True}
            self._child = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options)
        self.pid = self._child.pid

    @property
    def running(self) -> bool:
        if self._child is not None:
            return self._child.poll() is None
        return self.is_running(self.pid)

    @staticmethod
    def is_running(pid: int) -> bool:
        try:
            return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
        except OSError:
            return False

    def send(self, number: int) -> None:
        if self.pid:
            with contextlib.suppress(ProcessLookupError):
                (os.kill if number == signal.SIGTERM else os.killpg)(self.pid, number)

    async def end(self, number: int = signal.SIGKILL) -> None:
        self.send(number)
        while self.running:
            await asyncio.sleep(0.01)
        self.send(signal.SIGKILL)
        self.pid = 0

    async def lose_power(self, stall: float = 0) -> None:
        """Only a disk of its own drops what was not synced. That hangs for `stall` seconds first, to leave more."""
        if self.disk is None:
            await self.end()
            return
        with self.disk.hanging():
            await asyncio.sleep(stall)
            self.send(signal.SIGKILL)
            failing = asyncio.ensure_future(self.disk.fail())
            await asyncio.wait([failing], timeout=0.1)  # It takes effect at once, and may then wait for the device.
        await failing
        await self.end()
        await self.disk.mount_again()
