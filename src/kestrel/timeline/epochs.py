"""The epochs that a partition is on its way to: one for the open windows, and one for history."""

from collections.abc import Iterable, Iterator

from msgspec import Struct
from msgspec.structs import replace

from kestrel.counting.caught import Caught
from kestrel.counting.epoch import Epoch, Exemption
from kestrel.counting.schedule import applying_from
from kestrel.settings import END_OF_TIME


class Pending(Struct):
    """The epoch that the open windows are being counted again under."""

    epoch: Epoch
    screened: bool
    """Whether it is safe to count under: its custom rules, if it has any, have been tried on every event."""

    def screen(self, exemptions: tuple[Exemption, ...]) -> bool:
        if self.screened:
            return False
        self.epoch, self.screened = replace(self.epoch, exempt=exemptions), True
        return True

    def applying_from(self, start: int) -> Iterator[Epoch]:
        return applying_from([(0, self.epoch)], start)

    def exempt(self, exemptions: Iterable[Exemption]) -> None:
        self.epoch = replace(self.epoch, exempt=(*self.epoch.exempt, *exemptions))


class Replay(Struct):
    """The unfinished replay. It recounts in rounds, each over the positions archived since the round before."""

    epoch: Epoch
    start: int
    governs: int | None = None
    """It ends before this minute, from which its own epoch or a newer one has taken over the open windows."""
    counted: int = 0
    """Finished rounds have covered the positions up to here."""
    rounds: int = 0
    through: int = 0
    """Where the round under way ends."""
    done: list[tuple[int, int]] = []
    """The ranges of minutes that the round under way has covered, in order, and joined where they meet."""
    events: int = 0
    caught: Caught = {}
    """Among those events, until the epoch was activated."""
    catches_up: bool = False
    final_until: int = 0
    """Finished rounds have covered every record that the minutes before this will ever have."""
    forgone_until: int = 0
    """It had staged counts before this minute that invoices could have been given, and has lost them."""

    def cover(self, start: int, end: int) -> None:
        start = next((low for low, high in self.done if high == start), start)
        end = next((high for low, high in self.done if low == end), end)
        self.done = sorted([(start, end), *(other for other in self.done if not start <= other[0] < end)])

    def begin_at(self, start: int) -> None:
        self.start = start
        self.done = [(max(low, start), high) for low, high in self.done if high > start]
        if self.done and not self.gaps():
            self.end_round()

    def end_round(self) -> None:
        self.counted, self.done = self.through, []
        self.rounds += 1

    def gaps(self) -> list[tuple[int, int]]:
        """The ranges of minutes that the round still has to cover."""
        edges = [self.start, *(edge for done in self.done for edge in done), END_OF_TIME]
        return [(start, end) for start, end in zip(edges[::2], edges[1::2], strict=True) if start < end]


def during(exemptions: Iterable[Exemption], start: int, end: int) -> list[Exemption]:
    return [each.during(start, end) for each in exemptions if each.start < end and start < each.end]
