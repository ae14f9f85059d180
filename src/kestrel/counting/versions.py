"""From an epoch to the version of the definition that it names, with its rules compiled."""

from collections import deque
from collections.abc import Callable
from weakref import WeakValueDictionary

import msgspec
from msgspec.structs import replace

from kestrel.counting.as_logged import AsLogged
from kestrel.counting.epoch import BUILT_IN, LISTS, NEWEST, Epoch
from kestrel.counting.guarded import Guarded, built_in_of
from kestrel.counting.lists import rules_of
from kestrel.counting.opening import HOOKS, Hook
from kestrel.counting.plugins import Registry
from kestrel.counting.rules import Definition

_VERSIONS: Registry[int, type[Definition]] = Registry("definition version")
_VERSIONS.add(1, Definition)
_VERSIONS.add(NEWEST, AsLogged)

_compiled: WeakValueDictionary[object, Definition] = WeakValueDictionary()
"""Rules are compiled once for a whole process, and stay so for as long as anything counts under them."""
_recent: deque[Definition] = deque(maxlen=2)
"""A worker's next job will probably need these."""


def version(number: int, open: Hook | None = None) -> Callable[[type[Definition]], type[Definition]]:
    """Register a subclass of `Definition`, for epochs that name `number`. Each process calls `open()` first."""
    if number in BUILT_IN:
        raise ValueError(f"versions {BUILT_IN[0]} to {BUILT_IN[-1]} are kept for Kestrel's own; choose another number")

    def register(definition: type[Definition]) -> type[Definition]:
        _VERSIONS.add(number, definition)
        HOOKS[Epoch(0, definition=number).plugin] = open
        return definition

    return register


def version_of(epoch: Epoch) -> type[Definition]:
    return _VERSIONS.find(epoch.definition)


def without_plugin(epoch: Epoch) -> Epoch:
    """With the built-in version that its own extends."""
    return replace(epoch, definition=NEWEST if built_in_of(version_of(epoch)) is AsLogged else 1)


def definition_of(epoch: Epoch) -> Definition:
    """Raises `Invalid` if this process lacks the epoch's code, or its rules can't be applied."""
    # Parameters are also compared as JSON, since Python holds 1, 1.0 and True equal.
    rules, stored = epoch.rules, frozenset((rule, each.name) for rule, each in epoch.lists.items())
    lists = tuple(tuple(getattr(rules, rule)) for rule in LISTS)
    custom = msgspec.json.encode(rules.custom)
    identity = epoch.definition, lists, stored, rules.max_clicks_per_user, custom, epoch.strict
    if (definition := _compiled.get(identity)) is None:
        version, whole = version_of(epoch), rules_of(epoch)
        definition = Guarded(version, epoch.plugin, whole) if epoch.plugin else version(whole)
        _compiled[identity] = definition.strictly() if epoch.strict else definition
        if stored or any(lists) or rules.custom:
            _recent.append(definition)
    return definition


def duplicates_version(number: int) -> int:
    """The version by which archives label their verdicts on duplicates. All built-in ones share theirs."""
    return 1 if number in BUILT_IN else number
