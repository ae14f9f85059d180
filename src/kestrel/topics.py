"""Each kind of message between nodes has a number on the wire, its topic. Releases share those, so none may change."""

from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

TOPICS: dict[type, int] = {}


def topic(number: int) -> Callable[[type[T]], type[T]]:
    """Declares a kind of message. A new one takes a random number of 32 bits. Replies to calls need none."""

    def declare(kind: type[T]) -> type[T]:
        TOPICS[kind] = number
        return kind

    return declare


def topic_of(kind: type) -> int:
    try:
        return TOPICS[kind]
    except KeyError:
        raise TypeError(f"{kind.__name__} is sent between nodes, so it needs `@topic(NUMBER)`") from None
