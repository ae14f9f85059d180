"""Messages in both directions on one connection, with no task or future for each."""

from typing import Protocol


class Session(Protocol):
    """Messages arrive in order, and are lost only if it closes. While it is open, a reply can still come."""

    peer: str

    @property
    def closed(self) -> bool: ...

    def send(self, message: object) -> None: ...
