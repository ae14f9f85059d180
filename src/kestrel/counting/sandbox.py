"""Calls rules and definitions of plugins in a child process, which is ended if it takes too much time or memory."""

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

from kestrel import limits
from kestrel.counting.columns import Columns
from kestrel.counting.custom import BoundRule, unchecked
from kestrel.counting.epoch import IDENTITY, PLUGIN, Epoch, Exemption
from kestrel.counting.identities import Identity, keys_under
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
DEFINITIONS = 16
FIRST_EVENTS, FIRST_CALL_S = 1024, 8.0
LOADS_EVERY_S = 60.0
"""In this time, a definition is given `FIRST_CALL_S` until it has used that much."""
RULE_LOADS_EVERY_S = 3600.0
"""The same for a custom rule. A sender can often make one hang, and live events wait meanwhile."""
FEW_EVENTS = 32
"""A call on so few is slow only if one of them is, not because small costs add up."""

_definitions: dict[int, Definition] = {}


class Fault(enum.StrEnum):
    HUNG = "took too long"
    CRASHED = "ended its process"
    RAISED = "raised an error"
    """Only of a definition. An event on which a rule raises needs no exemption."""
    MEMORY = "took too much memory"
    DENIED = "was denied memory, threads, descriptors or CPU time"
    """Never the rule's fault."""


class Trial(NamedTuple):
    fault: Fault | None
    seconds: float = 0.0
    raised: Sequence[int] = ()
    """The rows on which the rule raised an ordinary error."""
    threaded: bool = False
    """Whether a plugin has started threads in the child."""


class _Call(NamedTuple):
    name: str
    parameters: bytes
    table: bytes | None
    """None only binds the rule, which calls it on an event without optional fields."""
    made_up: bool = False
    """Nobody sent these events, so errors on them mean nothing."""


class Sandbox:
    """For a worker process, which can fork: a new child costs milliseconds, and has the rule's code loaded."""

    def __init__(self) -> None:
        self._child: tuple[psutil.Process, Connection] | None = None
        self._identities: set[str] = set()
        self._wasted: dict[str, tuple[float, float]] = {}
        """By rule or definition: since when, and how many seconds `_load` has taken."""

    def bind(self, epoch: Epoch, table: pa.Table, caps: bool) -> tuple[int, list[str], bool]:
        """The parameters for trying its plugin's definition on the table, and its `clicker` too if it `caps`.

        New children inherit it with its lists compiled, and with whatever it loads at its first call.
        """
        with unchecked():
            definition = definition_of(epoch).compile()
        parameters = (key := id(definition)), [*epoch.rules.custom], caps
        if key not in _definitions:
            _definitions[key] = definition
            if len(_definitions) > DEFINITIONS:
                del _definitions[next(iter(_definitions))]
            self._call_first(epoch.plugin, parameters, table)
        return parameters

    def bind_identity(self, name: str, version: int, table: pa.Table) -> int:
        """The same for a version's `identity`."""
        if name not in self._identities:
            self._identities.add(name)
            self._call_first(name, version, table)
        return version

    def _call_first(self, name: str, parameters: Any, table: pa.Table) -> None:
        self._end_child()
        if (trial := self._load(_Call(name, msgspec.json.encode(parameters), _serialize(table[:FIRST_EVENTS])))).fault:
            self._waste(name, trial)

    def _load(self, call: _Call) -> Trial:
        """If the call passes when given time, it is made here too, and new children inherit what it loads.

        Threads can't be inherited. A child that has some is kept instead, and its successor loads for itself.
        """
        began = time.monotonic()
        trial = self._run(call, FIRST_CALL_S)
        if trial.seconds > limits.RULE_CALL_S and not trial.fault:
            if self._is_slow_for_each_value(call, max(FIRST_CALL_S - trial.seconds, CONTROL_S)):
                trial = Trial(Fault.HUNG)
            elif trial.threaded and not self._child:
                trial = self._run(call, FIRST_CALL_S)
        if not trial.fault and not trial.threaded:
            self._end_child()
            _call(*call)
        return Trial(trial.fault, time.monotonic() - began)

    def _is_slow_for_each_value(self, call: _Call, seconds: float) -> bool:
        """Whether the child, which has just made this slow call, is slow again on values that differ a little.

        Then it has cached verdicts, not loaded data, and each such event would stop every node that counts it.
        Slowness must show twice, since the first new values may need other data. Those may take `seconds`.
        """
        if call.table is None:
            return False
        table = pa.ipc.open_stream(call.table).read_all()

        def run(events: pa.Table, seconds: float) -> Trial:
            return self._run(call._replace(table=_serialize(events), made_up=True), seconds)

        for field in table.column_names:
            if field == "type" or table[field].type != pa.string():
                continue
            trial = run(altered := _alter(table, field), seconds)
            if trial.fault:
                return trial.fault is Fault.HUNG
            if trial.seconds > limits.RULE_CALL_S:  # No further field is tried: each might take as long.
                altered = _alter(altered, field)
                pieces = (altered[at : at + FEW_EVENTS] for at in range(0, len(altered), FEW_EVENTS))
                return any(run(piece, limits.RULE_CALL_S).fault is Fault.HUNG for piece in pieces)
        return False

    def _waste(self, name: str, trial: Trial) -> None:
        since, seconds = self._wasted_lately(name)
        self._wasted[name] = since, seconds + trial.seconds

    def _wasted_lately(self, name: str) -> tuple[float, float]:
        since, seconds = self._wasted.get(name, fresh := (time.monotonic(), 0.0))
        period_s = LOADS_EVERY_S if name.startswith(PLUGIN) else RULE_LOADS_EVERY_S
        return (since, seconds) if time.monotonic() - since < period_s else fresh

    def _run_loading(self, call: _Call, seconds: float) -> Trial:
        """Any call may be the first to reach code that loads data."""
        trial = self._run(call, seconds)
        if trial.fault is Fault.HUNG and call.table is not None and self._wasted_lately(call.name)[1] < FIRST_CALL_S:
            if not (loading := self._load(call)).fault:
                trial = self._run(call, seconds)
            # A cached verdict looks like loading if similar values are quick, so a load that helps is charged too:
            # for one of its two runs.
            self._waste(call.name, loading if trial.fault else Trial(None, loading.seconds / 2))
        return trial

    def attempt(self, name: str, parameters: Any, table: pa.Table | None, seconds: float) -> Trial:
        """A fault stands only if it repeats in a new child, which the rule's call on a bare event has left sound.

        Without a table, that call is itself the one on trial. Raises `Unavailable` if the machine is to blame.
        """
        call = _Call(name, msgspec.json.encode(parameters), None if table is None else _serialize(table))
        kills, began = _kills_for_memory(), time.monotonic()
        trial, repeats = self._run_loading(call, seconds), 0
        if trial.fault is Fault.HUNG and seconds >= FIRST_CALL_S:
            return trial
        while trial.fault and repeats < (CRASH_REPEATS if trial.fault is Fault.CRASHED else 1):
            if table is not None:
                # Whatever kills children so often that no call can end also kills this one while it idles.
                idle_s = LOOK_EVERY_S + 2 * (time.monotonic() - began) if trial.fault is Fault.CRASHED else 0.0
                self._require_sound_child(call, min(idle_s, CONTROL_S))
            began = time.monotonic()
            trial, repeats = self._run(call, seconds), repeats + 1
        if trial.fault is Fault.DENIED or (trial.fault is Fault.CRASHED and _kills_for_memory() != kills):
            raise _no_verdict(name, Fault.DENIED)
        return trial

    def _require_sound_child(self, call: _Call, idle_s: float) -> None:
        control = call._replace(table=None)
        fault = self._run(control, CONTROL_S).fault
        if fault is Fault.HUNG and not self._load(control).fault:  # It is slow only to load its data.
            fault = self._run(control, CONTROL_S).fault
        if not fault and idle_s:
            time.sleep(idle_s)
            fault = self._run(control, CONTROL_S).fault
        if fault:
            raise _no_verdict(call.name, fault)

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
            pipe.close()
            with contextlib.suppress(psutil.Error):
                process.kill()
                process.wait()


def _no_verdict(name: str, fault: Fault) -> Unavailable:
    return Unavailable(f"custom rule {name!r} can't be tried here at present: it {fault}, whatever the event")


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
            call = theirs.recv()
            logging.disable(logging.ERROR if call.made_up else logging.NOTSET)
            theirs.send(_call(*call)._replace(threaded=plugin_threads.started))
    finally:
        os._exit(1)


def _alter(table: pa.Table, field: str) -> pa.Table:
    """Doubles the last letter or digit of each value, which keeps its form."""
    import pyarrow.compute as pc  # Slow to import, and most processes never run a custom rule.

    values = pc.replace_substring_regex(table[field], r"([\pL\pN])([^\pL\pN]*)$", r"\1\1\2")
    return table.set_column(table.column_names.index(field), field, values)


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


def _call(name: str, parameters: bytes, table: bytes | None, made_up: bool) -> Trial:
    raised: list[int] = []
    peak_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    try:
        events = None if table is None else pa.ipc.open_stream(table).read_all()
        if name.startswith(PLUGIN):
            if events is not None:
                with plugin_threads.watching():
                    _try_plugin(name, parameters, events)
        elif (rule := _bind(name, parameters)) and events is not None:
            _, raised = rule.try_table(events)
    except Exception as error:
        if shortage := find_shortage(error):
            return Trial(Fault.MEMORY if isinstance(shortage, MemoryError) and _has_room() else Fault.DENIED)
        if name.startswith(PLUGIN) and not made_up:
            log.exception("%s has raised", name)
            return Trial(Fault.DENIED if _lacks_spare_resources() else Fault.RAISED)
        if not (made_up or isinstance(error, Invalid)):
            raise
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
