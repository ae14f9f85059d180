"""A plugin's `open` hook, in which it loads its data. Each process runs it once, before the plugin sees an event."""

import contextlib
import threading
import time
from collections.abc import Callable
from functools import cache
from typing import Any

import msgspec

from kestrel import limits
from kestrel.counting.epoch import Epoch
from kestrel.counting.plugins import import_plugins
from kestrel.counting.threads import plugin_threads
from kestrel.errors import Invalid, Unavailable
from kestrel.shortage import is_shortage, require_spare_resources

Hook = Callable[..., object]

HOOKS: dict[str, Hook | None] = {}
"""By the name of a custom rule, or by a definition's `Epoch.plugin`."""


class StillOpening(Unavailable):
    """The hook is within its time, so nothing is wrong with this node."""


class _Opening:
    def __init__(self, name: str, hook: Callable[[], object]) -> None:
        self._name, self._hook, self._running = name, hook, threading.Lock()
        self._is_done, self._failure, self._due = False, "", time.monotonic() + limits.RULE_OPEN_S

    def run(self) -> None:
        with self._running:
            if self._is_done:
                return
            try:
                with plugin_threads.watching():
                    self._hook()
            except (Exception, SystemExit) as error:
                self._failure = f"the open hook of {self._name!r} raised {error!r:.500}"
                if is_shortage(error):
                    raise
                require_spare_resources()
                raise Invalid(self._failure) from error
            self._is_done = True

    def require(self) -> None:
        if self._is_done:
            return
        if not self._running.locked():
            threading.Thread(target=self._run_quietly, name="open", daemon=True).start()
        if self._failure or time.monotonic() > self._due:
            raise Unavailable(self._failure or f"the open hook of {self._name!r} takes too long on this node")
        raise StillOpening(f"this node is still running the open hook of {self._name!r}")

    def _run_quietly(self) -> None:
        with contextlib.suppress(Exception):  # The next `require` reports it, and tries again.
            self.run()


@cache
def _opening(name: str, hook: Hook, parameters: bytes) -> _Opening:
    return _Opening(name, lambda: hook(**(msgspec.json.decode(parameters) or {})))


def _find(name: str, parameters: Any) -> _Opening | None:
    if name not in HOOKS:
        import_plugins()
    hook = HOOKS.get(name)
    return _opening(name, hook, msgspec.json.encode(parameters or {})) if hook else None


def open_plugin(name: str, parameters: Any = None) -> None:
    """Waits for the hook, unless it has run with these parameters. Raises `Invalid` if it fails."""
    if opening := _find(name, parameters):
        opening.run()


def open_plugins(epoch: Epoch, wait: bool) -> None:
    """A node's loop must not `wait`. It starts the hooks in threads, and gets `Unavailable` until they have ended."""
    for name, parameters in epoch.called().items():
        if opening := _find(name, parameters):
            opening.run() if wait else opening.require()
