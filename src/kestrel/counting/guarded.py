"""A plugin's version of the definition, kept away from the records on which it hangs, raises or crashes.

Those are exempt from it, and are judged by the built-in version that it extends, under the same rules.
"""

from collections.abc import Iterator
from functools import cached_property

import numpy as np
import pyarrow as pa

from kestrel.counting.as_logged import AsLogged
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import Rules
from kestrel.counting.rules import Definition
from kestrel.counting.text import BOOL, Mask, Text


def built_in_of(version: type[Definition]) -> type[Definition]:
    return AsLogged if issubclass(version, AsLogged) else Definition


def as_text(given: object, events: Columns, method: str) -> Text:
    """Raises, and so fails the trial, on a result that counting could not use."""
    if isinstance(given, pa.ChunkedArray):
        given = given.combine_chunks()
    text = Text.from_arrow(given) if isinstance(given, pa.Array) else given
    if not isinstance(text, Text) or text.records != len(events):
        raise TypeError(f"{method} must return a Text or an Arrow array of {len(events)} values")
    return text


def _clickers(definition: Definition, clicks: Columns) -> Text:
    return as_text(definition.clicker(clicks), clicks, "clicker")


class Guarded(Definition):
    def __init__(self, version: type[Definition], name: str, rules: Rules) -> None:
        """Exemptions call it `name`."""
        self._own, self._name, self._rules = version(rules), name, rules
        self.click_cap, self.needs_screening = self._own.click_cap, True

    @cached_property
    def _built_in(self) -> Definition:
        return built_in_of(type(self._own))(self._rules)

    @property
    def has_own_rule(self) -> bool:
        return self._own.has_own_rule

    def compile(self) -> Definition:
        self._own.compile()
        return self

    def shown(self, events: Columns) -> Columns:  # type: ignore[override]
        return self._own.shown(events)

    def blocked(self, events: Columns) -> Mask:
        """In an array of counting's own, whatever kind the plugin returns."""
        blocked = np.zeros(len(events), BOOL)
        if not (shares := self._shares(events)):
            blocked[:] = self._own.blocked(events)
        for definition, some in shares:
            blocked[some] = definition.blocked(events.take(some))
        return blocked

    def apply_rules(self, events: Columns, blocked: Mask) -> Iterator[str]:
        if not (shares := self._shares(events)):
            yield from self._own.apply_rules(events, blocked)
        for definition, some in shares:
            for rule in definition.apply_rules(events.take(some), own := blocked[some]):
                blocked[some] = own
                yield rule

    def clicker(self, clicks: Columns) -> Text:
        if not (shares := self._shares(clicks)):
            return _clickers(self._own, clicks)
        texts = [_clickers(definition, clicks.take(some)).to_arrow().cast(pa.string()) for definition, some in shares]
        rows = np.concatenate([some.nonzero()[0] for _, some in shares])
        return Text.from_arrow(pa.concat_arrays(texts).take(rows.argsort()))

    def _shares(self, events: Columns) -> list[tuple[Definition, Mask]]:
        """Who judges which records. Nothing if none is exempt."""
        if not events.exempt or not (exempt := events.exempted(self._name)).any():
            return []
        return [each for each in ((self._own, ~exempt), (self._built_in, exempt)) if each[1].any()]
