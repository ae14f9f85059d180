"""Calls rules and definitions of plugins in a child process, which is ended if it takes too much time or memory.

A child first opens the plugin, which has its own time limit. After that, every call has one deadline.
"""

import contextlib
import ctypes
import enum
import logging
import mmap
import multiprocessing
import os
import resource
import signal
import time
from collections.abc import Sequence
from functools import lru_cache
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import psutil
import pyarrow as pa
from msgspec.structs import replace

from kestrel import limits
from kestrel.counting.columns import Columns
from kestrel.counting.custom import BoundRule, bare_event
from kestrel.counting.epoch import IDENTITY, PLUGIN, Epoch, Exemption
from kestrel.counting.identities import Identity, keys_under
from kestrel.counting.opening import open_plugin
from kestrel.counting.rules import Definition
from kestrel.counting.threads import plugin_threads
from kestrel.counting.versions import definition_of, version_of
from kestrel.errors import Invalid, Unavailable
from kestrel.settings import END_OF_TIME
from kestrel.shortage import find_shortage, require_spare_resources

log = logging.getLogger(__name__)

LOOK_EVERY_S = 0.02
PR_SET_PDEATHSIG = 1
CRASH_REPEATS = 3
"""A crash costs milliseconds, and looks the same as a kill. Any other fault is repeated once."""
CONTROL_S = 4 * limits.RULE_CALL_S
STALLED_S = 30.0
"""A child that has neither computed nor slept for this long, as on a hung mount, is replaced."""
HUNG_S = 5.0
"""A plugin that hung as it opened is not tried again for this long, or each waiting job would take as long again."""
DEFINITIONS = 16

_definitions: dict[int, Definition] = {}


class Fault(enum.StrEnum):
    HUNG = "took too long"
    CRASHED = "ended its process"
    RAISED = "raised an error"
    """Only of a definition or an `open` hook. The events on which a rule raises are listed in `Trial.raised`."""
    MEMORY = "took too much memory"
    DENIED = "was denied memory, threads, descriptors or CPU time"
    """Never the rule's fault."""


class AlwaysFails(Unavailable):
    """The plugin hangs, crashes or takes too much memory whatever the event, and the machine is short of nothing."""


class Trial(NamedTuple):
    fault: Fault | None
    seconds: float = 0.0
    raised: Sequence[int] = ()
    """The rows on which the rule raised an ordinary error."""
    threaded: bool = False
    """Whether a plugin has started threads in the child."""
    error: str = ""


class _Call(NamedTuple):
    name: str
    parameters: bytes
    table: bytes | None
    """None opens the plugin."""
    warms_up: bool = True
    """Opening ends with a call on an event without optional fields, since libraries load much at their first use."""


class Sandbox:
    """For a worker process, which can fork: a new child costs milliseconds, and has the plugin's code loaded."""

    def __init__(self) -> None:
        self._child: tuple[psutil.Process, Connection] | None = None
        self._opened: set[_Call] = set()
        """In the present child."""
        self._ever_opened: set[_Call] = set()
        self._never_warmed_up: set[str] = set()
        self._hung_until: dict[bytes, float] = {}

    def bind(self, epoch: Epoch, caps: bool) -> tuple[int, dict[str, Any], bool]:
        """The parameters for trying its plugin's definition, and its `clicker` too if it `caps`."""
        definition = definition_of(replace(epoch, strict=msgspec.UNSET)).compile()
        if (key := id(definition)) not in _definitions:
            _definitions[key] = definition
            if len(_definitions) > DEFINITIONS:
                del _definitions[next(iter(_definitions))]
            self._end_child()  # The next one inherits it, with its lists compiled.
        return key, epoch.rules.custom, caps

    def attempt(self, name: str, parameters: Any, table: pa.Table, seconds: float) -> Trial:
        """A fault stands only if it repeats in a new child, in which the plugin has opened soundly.

        Raises `Unavailable` if the events are not to blame.
        """
        call = _Call(name, msgspec.json.encode(parameters), _serialize(table))
        self._require_open(name, parameters)
        kills, began = _kills_for_memory(), time.monotonic()
        trial, repeats = self._run(call, seconds), 0
        while trial.fault and repeats < (CRASH_REPEATS if trial.fault is Fault.CRASHED else 1):
            lived_s = time.monotonic() - began
            self._require_open(name, parameters)
            if trial.fault is Fault.CRASHED:
                # Whatever kills children so often that no call can end also kills this one while it idles.
                time.sleep(min(LOOK_EVERY_S + 2 * lived_s, CONTROL_S))
                if fault := self._run(call._replace(table=None, warms_up=False), CONTROL_S).fault:
                    raise _no_verdict(name, fault)
            began = time.monotonic()
            trial, repeats = self._run(call, seconds), repeats + 1
        return _unless_denied(name, trial, kills)

    def open(self, name: str, parameters: Any) -> Trial:
        """Opens the plugin in the child, unless that has been done. Raises `Unavailable` if the machine fails it."""
        call = _Call(name, msgspec.json.encode(parameters), None, name not in self._never_warmed_up)
        if call in self._opened:
            return Trial(None)
        kills = _kills_for_memory()
        for _ in range(1 + CRASH_REPEATS):
            if (trial := self._run(call, limits.RULE_OPEN_S)).fault is not Fault.CRASHED:
                break
        if not _unless_denied(name, trial, kills).fault:
            if call in self._ever_opened and not trial.threaded:
                # Children are being replaced, so let the next ones inherit the data. A fork would lack any threads.
                _call(*call)
            self._opened.add(call)
            self._ever_opened.add(call)
        elif call.warms_up and name.startswith(PLUGIN) and trial.fault is not Fault.RAISED:
            # No order checks that a definition can take such an event. If it can't, only real ones are exempted.
            self._never_warmed_up.add(name)
            if (trial := self.open(name, parameters)).fault:
                self._never_warmed_up.remove(name)
        return trial

    def _require_open(self, name: str, parameters: Any) -> None:
        if time.monotonic() < self._hung_until.get(key := msgspec.json.encode((name, parameters)), 0.0):
            raise _no_verdict(name, Fault.HUNG)
        if (trial := self.open(name, parameters)).fault:
            if trial.fault is Fault.HUNG:
                self._hung_until[key] = time.monotonic() + HUNG_S
            raise Unavailable(trial.error) if trial.error else _no_verdict(name, trial.fault)

    def _run(self, call: _Call, seconds: float) -> Trial:
        """Only time in which the rule computes or sleeps counts, so a busy machine is not taken for a hang."""
        process, pipe = self._child = self._child or _fork()
        trial = Trial(Fault.CRASHED)
        try:
            # Any other error, such as a lack of descriptors, is not the rule's fault, and must exempt no event.
            with contextlib.suppress(EOFError, ConnectionError, psutil.NoSuchProcess):
                trial = _supervise(process, pipe, call, seconds)
        finally:
            if trial.fault:
                self._end_child()
        return trial

    def _end_child(self) -> None:
        if self._child:
            (process, pipe), self._child = self._child, None
            self._opened.clear()
            pipe.close()
            with contextlib.suppress(psutil.Error):
                process.kill()
                process.wait()


def _unless_denied(name: str, trial: Trial, kills_before: list[str]) -> Trial:
    if trial.fault is Fault.DENIED or (trial.fault is Fault.CRASHED and _kills_for_memory() != kills_before):
        raise _no_verdict(name, Fault.DENIED)
    return trial


def _no_verdict(name: str, fault: Fault) -> Unavailable:
    error = Unavailable if fault is Fault.DENIED else AlwaysFails
    return error(f"custom rule {name!r} can't be tried here at present: it {fault}, whatever the event")


def _kills_for_memory() -> list[str]:
    """The kernel's count, which includes the kills that a control group's limit causes."""
    return [line for line in Path("/proc/vmstat").read_text().splitlines() if line.startswith("oom_kill ")]


def _fork() -> tuple[psutil.Process, Connection]:
    plugin_threads.require_forkable()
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
        plugin_threads.started = False
        while True:
            theirs.send(_call(*theirs.recv())._replace(threaded=plugin_threads.started))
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
    rule = BoundRule(name, msgspec.json.decode(parameters))
    with contextlib.suppress(Invalid):  # Orders are checked for that. Events are tried all the same.
        rule.checked()
    return rule


def _try_plugin(name: str, parameters: bytes, table: pa.Table) -> None:
    if name.endswith(IDENTITY):
        version = version_of(Epoch(0, definition=msgspec.json.decode(parameters)))
        placed = table.append_column("position", pa.repeat(0, len(table)))
        keys_under(Identity(version.identity, name), Columns.from_arrow(placed), b"")
    else:
        _try_definition(parameters, table)


def _try_definition(parameters: bytes, table: pa.Table) -> None:
    """As counting calls it. A row's `position` is 0 if custom rules must not be called on it."""
    key, custom, caps = msgspec.json.decode(parameters)
    events = Columns.from_arrow(table).exempting([Exemption(rule, 0, 0, 0, END_OF_TIME) for rule in custom])
    definition = _definitions[key]
    blocked = definition.blocked(events)
    definition.shown(events).to_arrow()
    if caps and definition.click_cap is not None and (passed := events.click & ~blocked).any():
        definition.clicker(events.take(passed))


def _open(name: str, parameters: bytes, warms_up: bool) -> None:
    if not name.startswith(PLUGIN):
        open_plugin(name, msgspec.json.decode(parameters))
        _bind(name, parameters)
        return
    open_plugin(name.removesuffix(IDENTITY))
    bare = bare_event().to_arrow()
    if not name.endswith(IDENTITY):
        bare = bare.append_column("position", pa.array([0]))
        for rule, own in msgspec.json.decode(parameters)[1].items():
            _open(rule, msgspec.json.encode(own), warms_up)
    if warms_up:
        with contextlib.suppress(Exception), plugin_threads.watching():
            _try_plugin(name, parameters, bare)


def _call(name: str, parameters: bytes, table: bytes | None, warms_up: bool) -> Trial:
    raised: list[int] = []
    peak_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    try:
        events = None if table is None else pa.ipc.open_stream(table).read_all()
        if events is None:
            _open(name, parameters, warms_up)
        elif name.startswith(PLUGIN):
            with plugin_threads.watching():
                _try_plugin(name, parameters, events)
        else:
            _, raised = _bind(name, parameters).try_table(events)
            if raised:
                require_spare_resources()
    except Exception as error:
        if shortage := find_shortage(error):
            return Trial(Fault.MEMORY if isinstance(shortage, MemoryError) and _has_room() else Fault.DENIED)
        if table is not None and not name.startswith(PLUGIN):
            raise
        log.exception("%s has raised", name)
        return Trial(Fault.DENIED) if _lacks_spare_resources() else Trial(Fault.RAISED, error=str(error))
    grown = (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - peak_kib) * limits.KIB
    return Trial(Fault.MEMORY if grown > limits.RULE_MEMORY_BYTES else None, raised=raised)


def _lacks_spare_resources() -> bool:
    try:
        require_spare_resources()
    except (OSError, MemoryError, RuntimeError):
        return True
    return False


def _has_room() -> bool:
    """Whether a rule could have all that it may take. If so, one that was refused has asked for more."""
    try:
        mmap.mmap(-1, limits.RULE_MEMORY_BYTES, mmap.MAP_PRIVATE).close()
    except OSError:
        return False
    return True


def _supervise(process: psutil.Process, pipe: Connection, call: _Call, seconds: float) -> Trial:
    began, most_memory = _computed(process), process.memory_info().rss + limits.RULE_MEMORY_BYTES
    if _is_stopped(process):  # Sending it a large call would block.
        return Trial(Fault.DENIED)
    pipe.send(call)
    slept, stalled, computed = 0.0, 0.0, began
    while not pipe.poll(LOOK_EVERY_S):
        before, computed = computed, _computed(process)
        if computed != before:
            stalled = 0.0
        elif _sleeps(process) and not pipe.poll():
            slept += LOOK_EVERY_S
        elif (stalled := stalled + LOOK_EVERY_S) > STALLED_S or _is_stopped(process):
            return Trial(Fault.DENIED)
        if process.memory_info().rss > most_memory:
            return Trial(Fault.MEMORY)
        if computed - began + slept > seconds:
            return Trial(Fault.HUNG)
    trial: Trial = pipe.recv()
    return trial._replace(seconds=_computed(process) - began + slept)


def _is_stopped(process: psutil.Process) -> bool:
    return process.status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)


def _sleeps(process: psutil.Process) -> bool:
    """In all its threads. One that waits for a core or a disk keeps the others waiting too."""
    try:
        return all(psutil.Process(thread.id).status() == psutil.STATUS_SLEEPING for thread in process.threads())
    except psutil.NoSuchProcess:  # A thread has just ended.
        return False


def _computed(process: psutil.Process) -> float:
    times = process.cpu_times()
    return float(times.user + times.system)
