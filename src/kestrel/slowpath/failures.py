"""The failures of a stripe's job that its home acts on. They travel in replies, since errors carry only their text."""

from msgspec import Struct

from kestrel.counting.guarded import DefinitionFailed
from kestrel.storage.missing import Fetching
from kestrel.storage.store import Unfetchable

REPORTED = DefinitionFailed, Fetching, Unfetchable


class Failure(Struct, frozen=True):
    cause: str
    unfetchable: tuple[str, ...] = ()
    fetching: tuple[str, ...] = ()
    rule: str = ""
    records: list[tuple[int, int, str]] = []

    @classmethod
    def of(cls, error: DefinitionFailed | Fetching | Unfetchable) -> "Failure":
        if isinstance(error, DefinitionFailed):
            return cls(error.cause, rule=error.rule, records=error.records)
        return cls("", fetching=error.names) if isinstance(error, Fetching) else cls(str(error), error.names)

    def error(self) -> Exception:
        if self.rule:
            return DefinitionFailed(self.rule, self.cause, self.records)
        return Fetching(self.fetching, 0) if self.fetching else Unfetchable(self.cause, self.unfetchable)
