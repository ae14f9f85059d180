"""Finds the code that epochs name. Every process looks for itself, so workers count as their node does."""

import importlib
import logging
import os
from functools import cache
from importlib.metadata import entry_points
from typing import Generic, TypeVar

from kestrel.errors import Invalid

log = logging.getLogger(__name__)

Name = TypeVar("Name", str, int)
Code = TypeVar("Code")


@cache
def import_plugins() -> list[str]:
    """Returns the failures. A broken plugin must not stop a node whose epochs don't need it."""
    modules = [point.module for point in entry_points(group="kestrel.plugins")]
    failures: list[str] = []
    for module in modules + os.environ.get("KESTREL_PLUGINS", "").replace(",", " ").split():
        try:
            importlib.import_module(module)
        except (Exception, SystemExit) as error:
            log.exception("plugin %s failed to load", module)
            failures.append(f"plugin {module} failed to load: {error!r}")
    return failures


class Registry(Generic[Name, Code]):
    def __init__(self, kind: str) -> None:
        self._kind = kind
        self._known: dict[Name, Code] = {}

    def add(self, name: Name, code: Code) -> None:
        if name in self._known:
            raise ValueError(f"{self._kind} {name!r} is registered already; changed code needs a new name")
        self._known[name] = code

    def find(self, name: Name) -> Code:
        failures: list[str] = [] if name in self._known else import_plugins()
        if name not in self._known:
            known = ", ".join(map(str, sorted(self._known))) or "none"
            problem = f"{self._kind} {name!r} is not installed on this node (it has: {known})"
            advice = "install its package, or name its module in KESTREL_PLUGINS, and restart the node"
            raise Invalid("; ".join([problem, *failures, advice]))
        return self._known[name]
