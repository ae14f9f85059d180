"""One task of a breakdown: judges archived records as a replay does, and adds them up by key. Runs in a worker."""

import numpy as np
import pyarrow as pa

from kestrel.archive.minutes import Minutes
from kestrel.archive.ordered import read_all
from kestrel.archive.repeats import find_duplicates, is_unjudged
from kestrel.archive.scan import Selection
from kestrel.archive.tally import caps_clicks
from kestrel.breakdown.groups import Groups, Rows
from kestrel.breakdown.messages import Found, Task
from kestrel.breakdown.types import NO_ROWS, TypeSums
from kestrel.counting import _native
from kestrel.counting.definition import Counter, pieces_of
from kestrel.counting.text import Text
from kestrel.storage.store import FileStore


def scan(store: FileStore, task: Task) -> Found:
    question, schedule = task.question, task.schedule
    advertisers = None if question.advertiser is None else [question.advertiser]
    selection = Selection(Minutes(question.start, question.end), 0, task.through, advertisers)
    parts = selection.parts(store, task.files)
    unjudged = is_unjudged(selection, parts, schedule)
    verdicts = find_duplicates(store, task.settings, task.files, selection, schedule) if unjudged else None
    # A count doesn't depend on which clicks exceed the cap, but a publisher's or an address's share of it does.
    batches = read_all(selection, parts, verdicts, caps_clicks(schedule))
    campaign = question.campaign and _native.names(Text.from_arrow(pa.array([question.campaign])))
    counter, groups, fields = Counter(), Groups(len(question.by), task.wanted), question.by if question.top else ()
    types = TypeSums(question.by, Rows.unpack(listed), schedule) if (listed := task.wanted.types_of) else None
    for events, counted in batches:
        if isinstance(campaign, _native.Matcher):
            campaign.flag(events.text("campaign"), own := np.zeros(len(events), np.bool_))
            counted &= own
        if counted.any():
            kinds = counter.classify(events, schedule, counted)
            types.add(events, kinds, counted) if types else groups.add_records(
                [*map(events.text, fields)], kinds, counted
            )
        if groups.overflowed:
            break
    if any(part.group.added_types for part in parts) or any(
        e.sums for e in pieces_of(schedule, question.start, question.end)
    ):
        groups.types.append(types.result() if types else NO_ROWS)
    return groups.result()
