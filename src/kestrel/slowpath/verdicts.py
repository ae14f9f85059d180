"""The verdicts on a page of one advertiser's records. Earlier records decide duplicates, and use up click caps."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from kestrel.archive.minutes import Minutes
from kestrel.archive.repeats import Sieve, Sightings, find_duplicates, is_unjudged
from kestrel.archive.scan import Reading, Selection, as_mask
from kestrel.archive.series import Integers
from kestrel.archive.tally import Verdicts, caps_clicks, prime_parts
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import Schedule
from kestrel.counting.explaining import Explainer
from kestrel.counting.identities import BY_ID, Identity, identity_ranges, keys_under
from kestrel.counting.text import Mask
from kestrel.settings import Settings
from kestrel.slowpath.tail import select_tail
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.timeline.files import FileRef

_VERDICTS = pa.array(["valid", "invalid", "duplicate"])
_NONE = np.empty(0, np.int64)


@dataclass(frozen=True)
class History:
    """One advertiser's records. The files reach `dedup-window` beyond the minutes that are judged."""

    store: FileStore
    settings: Settings
    advertiser: str
    files: Sequence[FileRef]
    tail: Located | None = None
    """All that follows on from the files."""

    def judge(self, records: pa.Table, schedule: Schedule) -> tuple[pa.Array, pa.Array]:
        """Each record's verdict, and the rule that it fails. `records` is a page of `read_records`."""
        if not len(records):
            return _VERDICTS[:0], _VERDICTS[:0]
        events, explainer = Columns.from_arrow(records), Explainer()
        position, unarchived = events.position(), as_mask(records["duplicate"].is_null())
        page = Selection(Minutes.of(events.minute), int(position[0]) - 1, int(position[-1]), [self.advertiser])
        clicks = Minutes.of(events.minute[events.click]) if events.click.any() and caps_clicks(schedule) else Minutes()
        earlier = Selection(clicks, 0, page.after, [self.advertiser], only_clicks=True)

        duplicate = as_mask(records["duplicate"].fill_null(False))
        if (afresh := self._afresh(page, schedule)) is not None:
            found = (Reading(part).stored("position").to_numpy()[rows] for part, rows in afresh.items() if len(rows))
            duplicate = np.isin(position, np.concatenate([_NONE, *found]))
        parts = earlier.parts(self.store, self.files)
        prime_parts(explainer, earlier, parts, schedule, self._afresh(earlier, schedule))
        if unarchived.any():
            repeated = self._tail_duplicates(page, schedule)
            duplicate |= np.isin(position, repeated)
            for some in select_tail(self.tail, earlier) if clicks.edges else ():
                explainer.prime(some.take(some.click & ~np.isin(some.position(), repeated)), schedule)

        marks = explainer.explain(events, schedule, ~duplicate)
        return _VERDICTS.take(np.where(duplicate, 2, marks != 0)), pa.array(explainer.rules, pa.string()).take(marks)

    def _afresh(self, selection: Selection, schedule: Schedule) -> Verdicts:
        if not is_unjudged(selection, selection.parts(self.store, self.files), schedule):
            return None
        return find_duplicates(self.store, self.settings, self.files, selection, schedule)

    def _tail_duplicates(self, page: Selection, schedule: Schedule) -> Integers:
        """The positions of the unarchived duplicates in the page's minutes, up to its end."""
        found, edges = [_NONE], page.minutes.edges
        for start, end, identity in identity_ranges(schedule, edges[0], edges[-1]):
            if (minutes := page.minutes.within(start, end)).edges:
                own = self._repeated(selection := replace(page, minutes=minutes, after=0), identity)
                by_id = self._repeated(selection, BY_ID) if identity.exempt else _NONE
                found += [own[~identity.exempts(own)], by_id[identity.exempts(by_id)]]
        return np.concatenate(found)

    def _repeated(self, selection: Selection, identity: Identity) -> Integers:
        margin, salt = self.settings.dedup_minutes, self.settings.comparing_salt
        pieces = [
            Sightings(keys_under(identity, some, salt), some.minute, some.position())
            for some in select_tail(self.tail, replace(selection, minutes=selection.minutes.widen(margin)))
        ]
        if not pieces:
            return _NONE
        tail = Sightings.join(pieces)
        if not (asked := selection.minutes.contains(tail.minute)).any():
            return _NONE
        sieve, nearby = (
            Sieve(tail.keys[asked]),
            replace(selection, minutes=Minutes.of(tail.minute[asked]).widen(margin)),
        )
        readings = filter(len, map(nearby.open, nearby.parts(self.store, self.files)))
        everyone = Sightings.join([tail, *(sieve.sift(Sightings.of(each, salt, identity)) for each in readings)])
        duplicate: Mask = everyone.duplicates(self.settings)[: len(asked)]
        return tail.position[duplicate & asked]
