"""Marks for tests of open bugs. Each test asserts the right behaviour, and its bug has a file in `journal/bugs/`.

Only `Broken` counts as the expected failure, so a set-up that fails is a real one. `pytest --runxfail` shows each
bug's symptom. Once a bug is fixed, move its test among the others, with plain assertions and no mark.
"""

import pytest

from tests.cluster import wait_until


class Broken(Exception):
    """The promise under test does not hold. It is no AssertionError, which `wait_until` would swallow."""


def known_bug(reason, strict=True):
    """`strict=False` is for a bug that needs a race, or a slow enough machine, to show."""
    return pytest.mark.xfail(strict=strict, raises=Broken, reason=reason)


def require(promise, symptom):
    if not promise:
        raise Broken(symptom)


def within(seconds, check):
    """Whether the check comes true in time."""
    try:
        return bool(wait_until(check, timeout=seconds))
    except TimeoutError:
        return False
