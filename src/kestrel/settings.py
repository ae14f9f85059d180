"""The counting settings, and changes to them. A *minute* is always epoch milliseconds // 60,000."""

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

MINUTE_MS = 60_000
DAY_MINUTES = 1440
END_OF_TIME = 2**31 - 1
"""A minute later than any event's."""


class LaterSalt(Struct, frozen=True, forbid_unknown_fields=True):
    """The salt that a history without one got when its log reached level 5. Its indexes stay unsalted."""

    salt: bytes
    since: int
    """The first minute that folds judge by it."""


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    partitions: int = 6
    lateness_ms: int = 10 * MINUTE_MS
    ahead_ms: int = 2 * MINUTE_MS
    dedup_window_ms: int = 5 * MINUTE_MS
    retention_ms: int = 100 * DAY_MINUTES * MINUTE_MS
    generations: tuple[tuple[int, int, int], ...] | UnsetType = UNSET
    """Once a new lateness has changed their length: (first minute, first generation, minutes in each), in order."""
    id_salt: bytes | UnsetType = UNSET
    """Only a timeline's settings have it: it stays with that timeline's indexes and runs, also in a restore."""
    later_salt: LaterSalt | UnsetType = UNSET

    @property
    def salt(self) -> bytes:
        """For the keys of indexes. It is empty if the timeline was begun before release 0.4.0."""
        return self.id_salt or b""

    @property
    def comparing_salt(self) -> bytes:
        """For keys that are only compared with each other. A fold's keys come from `Keying`."""
        return self.later_salt.salt if self.later_salt else self.salt

    @property
    def dedup_minutes(self) -> int:
        return self.dedup_window_ms // MINUTE_MS

    def dedup_start(self, minute: int) -> int:
        """The first minute whose records can make one of `minute` a duplicate."""
        return minute - self.dedup_minutes

    def dedup_reach(self, start: int, end: int) -> tuple[int, int]:
        """The minutes whose records can duplicate, or be duplicated by, those of [start, end)."""
        return self.dedup_start(start), end + self.dedup_minutes

    def generation(self, closed_until: int) -> int:
        """Ids are stored by when they arrive, in generations so long that about 6 matter to an event, and 18 to any."""
        for first, generation, length in reversed(self.generations or ()):
            if first <= closed_until:
                return generation + (closed_until - first) // length
        return closed_until // self._generation_minutes

    @property
    def _generation_minutes(self) -> int:
        remembered = self.dedup_minutes + (self.lateness_ms + self.ahead_ms) // MINUTE_MS
        return max(1, -(-self.dedup_minutes // 5), -(-remembered // 17))

    @property
    def fixed(self) -> tuple[int, int, int]:
        """Those that no `Change` touches."""
        return self.partitions, self.ahead_ms, self.dedup_window_ms

    def after(self, change: "Change", closed_until: int) -> "Settings":
        """The generations up to `closed_until` keep their numbers, since runs and folds already go by them."""
        new = change.of(self)
        if new._generation_minutes == self._generation_minutes:
            return new
        earlier = self.generations or ((0, 0, self._generation_minutes),)
        later = closed_until, self.generation(closed_until), new._generation_minutes
        return replace(new, generations=(*earlier, later))

    def closed_until(self, log_time: int) -> int:
        """The first minute that this lateness leaves open at `log_time`. A shorter one may have closed more."""
        return max(0, (log_time - self.lateness_ms - 1) // MINUTE_MS)

    def first_unreached(self, log_time: int) -> int:
        """The first minute that no event accepted up to `log_time` can lie in."""
        return (log_time + self.ahead_ms) // MINUTE_MS + 1


class CountsRetention(Struct, frozen=True, forbid_unknown_fields=True):
    retention_ms: int
    floor: int
    """As `Change.floor`, for the floor of the counts."""


class Change(Struct, frozen=True, forbid_unknown_fields=True):
    """An operator's new lateness, retention and types of event."""

    number: int
    lateness_ms: int
    retention_ms: int
    floor: int
    """The operator was told that earlier minutes are gone, so the floor may leap to here."""
    closed_until: int = 0
    """Earlier windows had closed when it was made, and a longer lateness doesn't reopen them."""
    types: tuple[str, ...] | UnsetType = UNSET
    """All that have been added so far."""
    counts: CountsRetention | UnsetType = UNSET
    """Until an operator sets it, counts expire with the raw records."""

    @property
    def counts_retention_ms(self) -> int:
        return max(self.retention_ms, self.counts.retention_ms) if self.counts else self.retention_ms

    @property
    def counts_floor(self) -> int:
        return self.counts.floor if self.counts else self.floor

    def of(self, settings: Settings) -> Settings:
        return replace(settings, lateness_ms=self.lateness_ms, retention_ms=self.retention_ms)

    def follows(self, other: "Change | None") -> bool:
        return other is None or other.number < self.number
