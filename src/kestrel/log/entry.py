"""What a log holds, and what the protocol needs from whoever stores it."""

from typing import TYPE_CHECKING, Protocol

from msgspec import Struct

from kestrel.log.route import Route

if TYPE_CHECKING:
    Payload = bytes | memoryview
else:
    Payload = memoryview  # msgspec takes one binary type; this one decodes without a copy, and encodes both.


class Entry(Struct, frozen=True, array_like=True, gc=False):
    """Consecutive records that share one log time. Positions start at 1."""

    position: int
    count: int
    time: int
    events: bool
    """True: `payload` is `count` event rows. False: it is one control record, or empty for a clock tick."""
    payload: Payload

    @property
    def last(self) -> int:
        return self.position + self.count - 1


class Snapshot(Struct, frozen=True, array_like=True):
    """Stands in for the records up to `base`. The state reflects the committed records up to `reach`."""

    base: int
    time: int
    state: bytes
    reach: int = 0


class Progress(Struct, frozen=True, gc=False):
    """A run has acknowledged nothing in a later term than this, and in this term nothing beyond `synced`."""

    incarnation: str
    term: int
    synced: int


COMMITS = "commits"
"""Takes the place of an incarnation in the `Progress` that says how far the machine has seen the log committed."""


class NoSuchEntry(ValueError):
    """A position that should be the end of an entry lies within one."""


class Log(Protocol):
    """One replica's copy. Changes show at once, and become durable later, in the order they were made."""

    @property
    def term(self) -> int:
        """The records are a prefix of this term's log. 0 on a blank disk."""

    @property
    def route(self) -> Route | None:
        """The one under which it entered its term, if that was kept."""

    @property
    def base(self) -> int:
        """The snapshot's base, or 0."""

    @property
    def last(self) -> int:
        """The last position held, or `base`."""

    @property
    def last_time(self) -> int:
        """The log time of the last entry, or else of the snapshot, or 0."""

    @property
    def synced(self) -> int:
        """The last durable position. It is 0 from an `adopt` or a `clear_damage` until that itself is durable."""

    @property
    def damaged(self) -> bool:
        """Whether records may have been cut off by damage, rather than by a torn last write."""

    @property
    def torn(self) -> bool:
        """Whether it was written without a synced mark, so that a lost last batch would pass for a torn write."""

    @property
    def held(self) -> int | None:
        """Where a damaged log ended before the damage, if that is known."""

    @property
    def may_grow_back(self) -> bool:
        """Whether the entry after `last` has been set aside, and is not known to be damaged."""

    @property
    def has_remnant(self) -> bool:
        """Whether any entries beyond `last` have been set aside."""

    @property
    def ended(self) -> tuple[str, ...]:
        """The runs last given to `note_ended`."""

    def append(self, entry: Entry) -> None: ...

    def adopt(self, term: int, keep: int, route: Route | None = None) -> None:
        """Drop the entries after position `keep` (`base` <= `keep`), and set the term, atomically.

        The remnant up to there stays: the disks that opened the term may have become unreadable too.
        The term's `route` is kept with it, for rebuilding a lost metadata store.
        """

    def salvage(self) -> None:
        """Append some of the entries that damage has set aside, if they now follow `last` and can be read."""

    def mark_damaged(self, held: int | None = None) -> None:
        """Remember across restarts that records may be missing: up to the position `held`, if that is known."""

    def remember(self, progress: Progress, keep: str) -> None:
        """Note this at once, in memory that outlives the process and doesn't go back with the disk.

        Of the other runs' notes, only that of the incarnation `keep` has to stay. That of `COMMITS` always stays.
        """

    def remembered(self) -> tuple[Progress, ...]:
        """The last notes of some runs. Those of other processes are given only if these have ended."""

    def note_ended(self, incarnations: tuple[str, ...]) -> None:
        """These runs will acknowledge nothing more."""

    def clear_damage(self) -> None:
        """Clear the mark of damage, if there is one: the log again holds all that this replica ever acknowledged."""

    def clear_torn(self) -> None:
        """No takeover will ask any more what the runs before that cut acknowledged."""

    def read(self, position: int, max_bytes: int) -> list[Entry]:
        """The entries from the one that starts at `position` (> `base`): at least one if any.

        Raises `NoSuchEntry`, `Damaged`, or `Unreadable` if the caller should just try again later.
        """

    def snapshot(self) -> Snapshot | None: ...

    def checkpoint(self, snapshot: Snapshot) -> None:
        """Replace the snapshot and drop the entries up to its base. If that is past `last`, the log restarts there."""
