"""Calls custom rules in a child process, which is ended if a call takes too much time or memory."""

import contextlib
import ctypes
import enum
import multiprocessing
import os
import resource
import signal
from functools import lru_cache
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import psutil
import pyarrow as pa

from kestrel import limits
from kestrel.counting.custom import BoundRule
from kestrel.errors import Invalid
from kestrel.shortage import is_shortage

LOOK_EVERY_S = 0.02
PR_SET_PDEATHSIG = 1


class Fault(enum.StrEnum):
    HUNG = "took too long"
    CRASHED = "ended its process"
    MEMORY = "took too much memory"


class Trial(NamedTuple):
    fault: Fault | None
    seconds: float = 0.0


class Sandbox:
    """For a worker process, which can fork: a new child costs milliseconds, and has the rule's code loaded."""

    def __init__(self) -> None:
        self._child: tuple[psutil.Process, Connection] | None = None

    def attempt(self, name: str, parameters: Any, table: pa.Table, seconds: float) -> Trial:
        """Only time in which the rule computes or sleeps counts, so a busy machine is not taken for a hang."""
        process, pipe = self._child = self._child or _fork()
        trial = Trial(Fault.CRASHED)
        try:
            # Any other error, such as a lack of descriptors, is not the rule's fault, and must exempt no event.
            with contextlib.suppress(EOFError, ConnectionError, psutil.NoSuchProcess):
                trial = _supervise(process, pipe, (name, msgspec.json.encode(parameters), _serialize(table)), seconds)
        finally:
            if trial.fault:
                self._child = None
                pipe.close()
                with contextlib.suppress(psutil.Error):
                    process.kill()
                    process.wait()
        return trial


def _fork() -> tuple[psutil.Process, Connection]:
    ours, theirs = multiprocessing.Pipe()
    if pid := os.fork():
        theirs.close()
        return psutil.Process(pid), ours
    try:
        ours.close()
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        with contextlib.suppress(OSError):
            Path("/proc/self/oom_score_adj").write_text("1000")
        while True:
            theirs.send(_call(*theirs.recv()))
    finally:
        os._exit(1)


def _serialize(table: pa.Table) -> bytes:
    """Pickling a slice would copy the whole table that it was cut from."""
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return bytes(sink.getvalue())


@lru_cache(maxsize=16)
def _bind(name: str, parameters: bytes) -> BoundRule:
    return BoundRule(name, msgspec.json.decode(parameters))


def _call(name: str, parameters: bytes, table: bytes) -> Fault | None:
    peak_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    try:
        _bind(name, parameters).judge_table(pa.ipc.open_stream(table).read_all())
    except MemoryError:
        return Fault.MEMORY
    except Invalid as error:
        return Fault.MEMORY if isinstance(error.__cause__, MemoryError) else None
    except Exception as error:
        if not is_shortage(error):
            raise
        return None  # A lack of threads or descriptors is not the rule's fault, and must exempt no event.
    grown = (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - peak_kib) * limits.KIB
    return Fault.MEMORY if grown > limits.RULE_MEMORY_BYTES else None


def _supervise(process: psutil.Process, pipe: Connection, call: tuple[str, bytes, bytes], seconds: float) -> Trial:
    began, most_memory = _computed(process), process.memory_info().rss + limits.RULE_MEMORY_BYTES
    pipe.send(call)
    slept = 0.0
    while not pipe.poll(LOOK_EVERY_S):
        if process.status() == psutil.STATUS_SLEEPING and not pipe.poll():
            slept += LOOK_EVERY_S
        if process.memory_info().rss > most_memory:
            return Trial(Fault.MEMORY)
        if _computed(process) - began + slept > seconds:
            return Trial(Fault.HUNG)
    return Trial(pipe.recv(), _computed(process) - began + slept)


def _computed(process: psutil.Process) -> float:
    times = process.cpu_times()
    return float(times.user + times.system)
