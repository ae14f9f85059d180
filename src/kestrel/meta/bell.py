"""A tiny file by which the processes that share a SQLite store tell each other of its changes."""

import asyncio
import contextlib
import ctypes
import os
import time

_LOOK_EVERY_S = 0.02
"""For a user who has used up the kernel's 128 inotify instances."""
_IN_MODIFY = 2
_libc = ctypes.CDLL(None)


class Bell:
    def __init__(self, path: str) -> None:
        self._path = path
        self._file = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self._notices = -1
        self._rung: asyncio.Event | None = None

    def ring(self, revision: int) -> None:
        """A failure only delays the listeners until their time is up."""
        with contextlib.suppress(OSError):
            os.pwrite(self._file, revision.to_bytes(8), 0)

    def listen(self) -> bytes:
        with contextlib.suppress(OSError):
            return os.pread(self._file, 8, 0)
        return b""

    async def wait(self, heard: bytes, timeout_s: float) -> None:
        """Returns once it has been rung since `listen` gave `heard`, or when the time is up."""
        rung, deadline = self._rung or self._subscribe(), time.monotonic() + timeout_s
        while self.listen() == heard and (left_s := deadline - time.monotonic()) > 0:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(left_s if self._notices >= 0 else _LOOK_EVERY_S):
                    await rung.wait()

    def close(self) -> None:
        if self._notices >= 0:
            asyncio.get_running_loop().remove_reader(self._notices)
            os.close(self._notices)
        os.close(self._file)

    def _subscribe(self) -> asyncio.Event:
        self._rung = rung = asyncio.Event()
        notices = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)

        def notify() -> None:
            with contextlib.suppress(OSError):
                os.read(notices, 4096)
            rung.set()
            rung.clear()

        if notices >= 0 and _libc.inotify_add_watch(notices, os.fsencode(self._path), _IN_MODIFY) >= 0:
            self._notices = notices
            asyncio.get_running_loop().add_reader(notices, notify)
        elif notices >= 0:
            os.close(notices)
        return rung
