"""Starts workers by forking one process that has done their imports. See `journal/forked-workers.md`.

A worker is forked twice and adopted by the node, so it is an ordinary child: it has its own command line, outlives the
fork server, and keeps its process id until the node has reaped it.
"""

import asyncio
import contextlib
import ctypes
import mmap
import os
import signal
import socket
import struct
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

from kestrel.python import children, end_child, python_module, start_child
from kestrel.workers.liveness import is_stopped

WARM = "warm-parent"
"""The fork server's lane. No lane has a longer name, so each fits its place in the command line."""
FORK_S = 120.0
"""A fork server that has not answered by then is replaced. Its imports take a second of CPU."""
_REAP_EVERY_S = 0.1
_PID = struct.Struct("q")
_PR_SET_PDEATHSIG, _PR_SET_NAME, _PR_SET_CHILD_SUBREAPER = 1, 15, 36
_ARGUMENTS_IN_STAT = slice(45, 47)
"""`arg_start` and `arg_end` of proc_pid_stat(5), among the fields after the process's name."""

_prctl = ctypes.CDLL(None).prctl
_adopting = 0


class Child:
    def __init__(self, pid: int) -> None:
        self.pid, self.reaped = pid, False
        children.add(pid)

    def signal(self, number: int) -> None:
        if not self.reaped:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def end(self) -> None:
        """Kills it, and reaps it without holding up the loop."""
        children.discard(self.pid)
        self.signal(signal.SIGKILL)
        if not self.reaped:
            self.reaped = True
            with contextlib.suppress(ChildProcessError):  # If SIGCHLD is ignored, the kernel has reaped it.
                self.reaped = bool(os.waitpid(self.pid, os.WNOHANG)[0])
            asyncio.get_running_loop().call_later(_REAP_EVERY_S, self.end)


class ForkServer:
    """The node's end. The process starts when the first worker is needed, and again if it has ended."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._running: tuple[subprocess.Popen[bytes], socket.socket] | None = None
        self._turn = asyncio.Lock()

    def is_stopped(self) -> bool:
        return self._running is not None and is_stopped(self._running[0].pid)

    async def fork(self, lane: str, descriptors: Sequence[int]) -> Child:
        """Raises `OSError` if no worker could be started."""
        async with self._turn:
            if self._running:
                with contextlib.suppress(ConnectionError):  # It has ended since it was last used.
                    return await self._ask(lane, descriptors)
            return await self._ask(lane, descriptors)

    async def _ask(self, lane: str, descriptors: Sequence[int]) -> Child:
        _, line = self._running = self._running or self._start()
        try:
            with _adopting_orphans():
                socket.send_fds(line, [lane.encode()], descriptors)
                async with asyncio.timeout(FORK_S):
                    reply = await asyncio.get_running_loop().sock_recv(line, _PID.size)
            if not (pid := _PID.unpack(reply)[0] if reply else 0):
                raise ConnectionError("it could not be forked")
        except BaseException:
            self.close()
            raise
        return Child(pid)

    def close(self) -> None:
        if running := self._running:
            self._running = None
            running[1].close()
            end_child(running[0])

    def _start(self) -> tuple[subprocess.Popen[bytes], socket.socket]:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs, contextlib.ExitStack() as on_failure:
            on_failure.enter_context(ours)
            command = python_module("kestrel.workers.worker", WARM, str(self._root), str(theirs.fileno()))
            process = start_child(command, [theirs.fileno()])
            on_failure.pop_all()
        ours.setblocking(False)
        return process, ours


@contextlib.contextmanager
def _adopting_orphans() -> Iterator[None]:
    """Only briefly, since nothing would reap the orphans of other descendants."""
    global _adopting
    _prctl(_PR_SET_CHILD_SUBREAPER, _adopting := _adopting + 1)
    try:
        yield
    finally:
        _prctl(_PR_SET_CHILD_SUBREAPER, _adopting := _adopting - 1)


def serve_forks(descriptor: int) -> tuple[str, list[int]]:
    """The fork server's loop. It returns only in each new worker, with its lane and the descriptors sent for it."""
    _prctl(_PR_SET_NAME, b"kestrel-warm")
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    pid = mmap.mmap(-1, _PID.size)
    with socket.socket(fileno=descriptor) as line, contextlib.suppress(ConnectionError):
        while (request := socket.recv_fds(line, len(WARM), 8))[0]:
            lane, descriptors = request[0].decode(), request[1]
            _PID.pack_into(pid, 0, 0)
            if not (parent := os.fork()):
                if not (worker := os.fork()):
                    _rename(lane)
                    return lane, descriptors
                _PID.pack_into(pid, 0, worker)
                os._exit(0)
            os.waitpid(parent, 0)
            line.send(pid)
            for each in descriptors:
                os.close(each)
    sys.exit()


def end_with_parent() -> None:
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def _rename(lane: str) -> None:
    """For `ps` and `top`, and for whoever accounts for the CPU by lane."""
    _prctl(_PR_SET_NAME, f"kestrel-{lane}".encode())
    start, end = map(int, Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[_ARGUMENTS_IN_STAT])
    words = ctypes.string_at(start, end - start).replace(f"\0{WARM}\0".encode(), f"\0{lane}\0".encode(), 1)
    ctypes.memmove(start, words.ljust(end - start, b"\0"), end - start)
