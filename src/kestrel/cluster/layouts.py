"""Two documents for each spread partition: how many stripes it should have, and which it has.

Only the partition's log decides. Its leader publishes the layout, for the coordinator and the gateways.
"""

from collections.abc import Mapping

import msgspec
from msgspec import Struct

from kestrel.timeline.prefix import Prefix
from kestrel.timeline.stripes import MOST_HOMES, home_of, is_stripe
from kestrel.topics import topic

LAYOUTS, WISHES = "layouts/", "spreads/"


class Layout(Struct, frozen=True):
    version: int = 0
    """A position of the home's log at which this was so."""
    stripes: tuple[int, ...] = ()
    """The logs that take its impressions. The i-th of n takes the share (i, n)."""
    planned: tuple[int, ...] = ()
    """Those that are to replace them."""
    serials: int = 0
    """The highest that has been used."""
    draining: bool = False
    retiring: tuple[tuple[int, ...], ...] = ()
    """The earlier sets of stripes whose events are not all archived yet, oldest first."""

    @property
    def sets(self) -> tuple[tuple[int, ...], ...]:
        """All whose logs are needed, oldest first."""
        return *self.retiring, self.stripes, self.planned

    @property
    def destinations(self) -> tuple[int, ...]:
        """Where to send impressions. During a resize they wait at the new stripes, and spare the old logs."""
        return self.planned if self.draining and self.planned else self.stripes

    def has_ended(self, number: int) -> bool:
        """Whether that stripe of this home will never be needed again."""
        return 0 < number // MOST_HOMES <= self.serials and not any(number in each for each in self.sets)


class Wish(Struct, frozen=True):
    stripes: int = 0
    """0 keeps all events in the partition's own log."""
    by_operator: bool = False


@topic(0x4C9E03F6)
class AskLayout(Struct, frozen=True):
    """For the home's leader, so that gateways find new stripes even while the metadata store is down."""

    home: int


@topic(0x6B2D94E8)
class CheckSpreading(Struct, frozen=True):
    """For the home's leader. It raises `Conflict` if the partition has to stay on one log."""

    home: int


def of_timeline(timeline: Prefix) -> Layout:
    spread = timeline.spread
    planned = spread.resize.stripes if spread.resize else ()
    *retiring, stripes = (tuple(each.number for each in era.stripes) for era in (*spread.retiring, spread.present))
    return Layout(timeline.position, stripes, planned, spread.serials, spread.is_draining, (*filter(None, retiring),))


def decode(stored: bytes | None) -> Layout:
    return msgspec.json.decode(stored, type=Layout) if stored else Layout()


def read(documents: Mapping[str, bytes], home: int) -> Layout:
    return decode(documents.get(f"{LAYOUTS}{home}"))


def read_all(documents: Mapping[str, bytes]) -> dict[int, Layout]:
    """By home. Partitions that were never spread have none."""
    return {int(key.removeprefix(LAYOUTS)): decode(each) for key, each in documents.items() if key.startswith(LAYOUTS)}


def has_ended(documents: Mapping[str, bytes], log: int) -> bool:
    return is_stripe(log) and read(documents, home_of(log)).has_ended(log)


def wish(documents: Mapping[str, bytes], home: int) -> Wish:
    stored = documents.get(f"{WISHES}{home}")
    return msgspec.json.decode(stored, type=Wish) if stored else Wish()


def concern(documents: Mapping[str, bytes], home: int) -> bool:
    """Whether the partition has either document."""
    return f"{WISHES}{home}" in documents or f"{LAYOUTS}{home}" in documents
