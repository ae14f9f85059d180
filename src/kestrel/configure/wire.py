"""What `kestrel cluster set` and its endpoint say to each other."""

from msgspec import UNSET, Struct, UnsetType

from kestrel.http.tokens import Author

SEARCH_S = 600.0
"""The longest that a cut may look for traffic without an invoice."""


class NewSettings(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    lateness: str | None = None
    retention: str | None = None
    dry_run: bool = False
    cut: bool = False
    """Confirms a shorter retention."""
    accept_loss: bool = False
    add_types: list[str] = []
    counts_retention: str | None = None


class Durations(Struct, frozen=True):
    lateness: str
    retention: str
    counts_retention: str | UnsetType = UNSET
    """Unset while counts expire with the raw records."""


class Made(Struct, frozen=True, omit_defaults=True):
    """One change in the history of the settings."""

    at: str
    by: Author | None
    before: Durations
    after: Durations
    added_types: list[str] = []


class Loss(Struct, frozen=True):
    """What raising the floor takes away. Only whole files are deleted."""

    files: int
    bytes: int
    events: int
    unbilled: list[str]


class Outcome(Struct, frozen=True):
    before: Durations
    after: Durations
    floor: str
    """The first minute whose counts are kept."""
    loss: Loss | None
    """Only for a cut."""
    held_back: list[int] = []
    """The partitions whose floor has yet to get there."""
    by: Author | None = None
    """None for a dry run."""
    version: int | None = None
    """For a dry run: that of the settings which it saw."""
    types: list[str] = []
    """All the types of event that the cluster takes afterwards."""
    unreached: list[str] = []
    """The gateways that could not be told of added types. Each takes them once it hears from the metadata store."""
    raw_floor: str | None = None
    """The first minute whose raw records are kept. Earlier releases don't say."""

    @property
    def expiring(self) -> str:
        if self.raw_floor in (None, self.floor):
            return f"all events and counts before {self.floor}"
        return f"all events before {self.raw_floor}, and any counts before {self.floor}"
