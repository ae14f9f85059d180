"""Runs node processes, each in its own process group, and starts them again when they die."""

import contextlib
import os
import select
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from types import TracebackType

from kestrel.python import python_module

PORTS_FOR_EACH_NODE = 10
LIFELINE = "KESTREL_SUPERVISED"
"""Set for a node whose standard input is a pipe from its supervisor. It stops when the pipe closes."""
_LOG_BYTES = 32 * 1024 * 1024
_STEADY_S = 10.0
_LONGEST_PAUSE_S = 10.0


@dataclass
class Child:
    name: str
    command: list[str]
    log: Path | None = None
    """None: it writes to the supervisor's own output."""
    process: subprocess.Popen[bytes] | None = None
    pid: int = 0
    status: int = 0
    started_at: float = 0.0
    start_at: float | None = None
    pause_s: float = 0.0

    @property
    def fate(self) -> str:
        return f"was killed by signal {-self.status}" if self.status < 0 else f"exited with status {self.status}"

    @property
    def longer_pause_s(self) -> float:
        return min(_LONGEST_PAUSE_S, 2 * self.pause_s + 0.25)

    def last_words(self) -> str:
        return "\n".join(self.log.read_text(errors="replace").splitlines()[-15:]) if self.log else ""


def say(message: str) -> None:
    """A closed terminal or a full disk must not end the supervisor."""
    with contextlib.suppress(OSError):
        print(message, file=sys.stderr, flush=True)


def node_command(*arguments: object) -> list[str]:
    return python_module("kestrel", "node", *map(str, arguments))


class Supervisor:
    """A context manager: leaving it ends every process that it started, and their children."""

    def __init__(self, children: Sequence[Child], stop_with: signal.Signals, stop_s: float) -> None:
        self.children = children
        self.stopping = False
        self._stop_with = stop_with
        self._stop_s = stop_s

    def __enter__(self) -> "Supervisor":
        for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
            # Under nohup, hang-ups stay ignored.
            if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:
                signal.signal(number, self._ask_to_stop)
        self._signals = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(self._signals[1], warn_on_full_buffer=False)
        return self

    def __exit__(self, kind: object, error: object, traceback: TracebackType | None) -> None:
        running = [child for child in self.children if child.process]
        for child in running:
            with contextlib.suppress(ProcessLookupError):
                os.kill(child.pid, self._stop_with)
                os.killpg(child.pid, signal.SIGCONT)
        deadline = time.monotonic() + self._stop_s
        while time.monotonic() < deadline and not all(map(_has_exited, running)):
            time.sleep(0.02)
        for child in running:
            _bury(child)
        signal.set_wakeup_fd(-1)
        for descriptor in self._signals:
            os.close(descriptor)

    def sleep(self, seconds: float) -> None:
        """Ends early when a child dies, or a signal asks to stop."""
        if select.select(self._signals[:1], [], [], seconds)[0]:
            os.read(self._signals[0], 4096)

    def start(self, child: Child) -> None:
        with open(child.log, "ab") if child.log else contextlib.nullcontext() as log:
            child.process = subprocess.Popen(
                child.command,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                start_new_session=True,
                env={**os.environ, LIFELINE: "1"},
            )
        child.pid, child.started_at, child.start_at = child.process.pid, time.monotonic(), None

    def reap(self) -> list[Child]:
        """The children that have died since the last call."""
        dead = [child for child in self.children if child.process and _has_exited(child)]
        for child in dead:
            _bury(child)
        return dead

    def tend(self, restart: bool) -> bool:
        """Call it often. Returns whether a node was started."""
        now = time.monotonic()
        for child in self.reap():
            steady = now - child.started_at > _STEADY_S or child.status == -signal.SIGKILL
            child.pause_s = 0.0 if steady else child.longer_pause_s
            child.start_at = now + child.pause_s if restart else None
            where = f" (see {child.log})" if child.log else ""
            say(f"node {child.name} {child.fate}{where}" + ("; starting it again" if restart else ""))
        due = [child for child in self.children if child.start_at is not None and child.start_at <= now]
        for child in due:
            try:
                self.start(child)
            except OSError as error:
                child.pause_s = child.longer_pause_s
                child.start_at = now + child.pause_s
                say(f"node {child.name} can't be started, and will be tried again: {error}")
        for child in self.children:
            if child.log:
                _trim(child.log)
        return any(child.process for child in due)

    def _ask_to_stop(self, *_: object) -> None:
        self.stopping = True


def _has_exited(child: Child) -> bool:
    """Leaves the process unreaped, so that its id can't go to another before its group is killed."""
    return os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


def _bury(child: Child) -> None:
    if child.process:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        child.process.communicate()
        child.status, child.process = child.process.returncode, None


def _trim(log: Path) -> None:
    with contextlib.suppress(OSError):
        if log.stat().st_size > _LOG_BYTES:
            log.with_suffix(".old").write_bytes(log.read_bytes())
            os.truncate(log, 0)
