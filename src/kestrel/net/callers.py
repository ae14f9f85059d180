"""Lets a handler that keeps something for its caller learn later that the caller has left."""

from contextvars import ContextVar


class Caller:
    """Of one call."""

    has_left = False
    """It gave up without taking the reply, or its connection has ended."""


_current = ContextVar[Caller]("caller")


def current_caller() -> Caller:
    """Outside a handler, one that never leaves."""
    return _current.get(None) or Caller()


def set_caller(caller: Caller) -> None:
    """For the rest of this task."""
    _current.set(caller)
