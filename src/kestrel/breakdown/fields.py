"""Reads the fields that a breakdown names from judged records, and filters by them."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from kestrel.breakdown.messages import Question
from kestrel.breakdown.names import FURTHER, RULE, canonical
from kestrel.counting import _native
from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Schedule
from kestrel.counting.explaining import Explainer
from kestrel.counting.fields import further_keys
from kestrel.counting.tallies import Kinds
from kestrel.counting.text import INT32, UINT8, Mask, Text
from kestrel.counting.types import Types


class Filter:
    """Matches a field against some values, byte for byte."""

    def __init__(self, values: Sequence[str]) -> None:
        self._takes_null = "" in values
        self._matcher = _native.names(Text.from_arrow(pa.array([*filter(None, values)], pa.string())))

    def matches(self, text: Text) -> Mask:
        found = text.lengths() == 0 if self._takes_null else np.zeros(text.records, np.bool_)
        self._matcher.flag(text, found)
        return found


class Judge:
    """For one task. Give it the batches in the order of `read_all`."""

    def __init__(self, question: Question, schedule: Schedule, reads_keys: bool) -> None:
        self._schedule, self._by = schedule, [*map(canonical, question.by)] if reads_keys else []
        self._filters = [(name, Filter(values)) for name, values in question.where]
        self._campaign = None if question.campaign is None else Filter([question.campaign])
        self._names = [*dict.fromkeys([*self._by, *(name for name, _ in self._filters)])]
        self._further = tuple(name.removeprefix(FURTHER) for name in self._names if name.startswith(FURTHER))
        self._counter = Explainer() if RULE in self._names else Counter()

    def judge(self, events: Columns, counted: Mask) -> tuple[list[Text], Kinds, Mask] | None:
        """The fields of `by`, each record's kind, and the records that count. None if there are none."""
        if self._campaign:  # The cap is each campaign's own, so other campaigns' clicks don't matter.
            counted &= self._campaign.matches(events.text("campaign"))
        if not counted.any():
            return None
        texts: dict[str, Text] = {}
        if isinstance(counter := self._counter, Explainer):
            marks = counter.explain(events, self._schedule, counted)
            kinds = counter.kinds_of(events, marks)
            texts[RULE] = Text.from_arrow(pa.array(counter.rules, pa.string())).take(marks.astype(INT32))
        else:
            kinds = counter.classify(events, self._schedule, counted)
        if self._further:
            texts |= {FURTHER + name: text for name, text in further_keys(events, self._further).items()}
        texts |= {name: _own(events, name) for name in self._names if name not in texts}
        for name, each in self._filters:  # Only now, since clicks that don't match use up the cap too.
            counted = counted & each.matches(texts[name])
        return ([texts[name] for name in self._by], kinds, counted) if counted.any() else None


def _own(events: Columns, name: str) -> Text:
    if name == "type":
        return (events.types or Types((), events.click.view(UINT8))).text
    return Text.from_arrow(pa.array(events.time).cast(pa.string())) if name == "time" else events.text(name)
