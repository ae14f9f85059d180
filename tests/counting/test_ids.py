"""The id set at sizes where it grows, sweeps and gives up the interpreter lock."""

import numpy as np
import pytest

from kestrel.counting.decode import partition_of
from kestrel.counting.definition import Ids, id_keys
from kestrel.settings import Settings
from tests.counting.traffic import columns_of, event


def fresh_keys(random, count):
    return random.integers(0, 2**64, (count, 2), np.uint64)


def test_ids_survive_growth_and_sweeps_until_they_expire():
    random, ids, history = np.random.default_rng(1), Ids(Settings()), []
    for minute in range(30):
        history.append(fresh_keys(random, 100_000))
        for batch in np.array_split(history[-1], 10):
            assert not ids.mark_keys(batch, np.full(len(batch), minute)).any()
        assert ids.memory_bytes <= 28 * ids.remembered
        ids.forget(minute - 7)
        assert ids.remembered == 100_000 * min(minute + 1, 8)
    for minute, keys in enumerate(history):
        assert ids.mark_keys(keys, np.full(len(keys), minute)).sum() == (len(keys) if minute >= 22 else 0)


def test_memory_returns_after_a_burst():
    random, ids = np.random.default_rng(2), Ids(Settings())
    ids.mark_keys(fresh_keys(random, 1_000_000), np.zeros(1_000_000, np.int64))
    ids.mark_keys(fresh_keys(random, 10_000), np.ones(10_000, np.int64))
    ids.forget(1)
    for _ in range(100):
        ids.mark_keys(fresh_keys(random, 10), np.ones(10, np.int64))
    assert ids.memory_bytes <= 28 * ids.remembered


def test_a_retry_storm_takes_no_memory():
    ids, keys = Ids(Settings()), fresh_keys(np.random.default_rng(3), 100)
    assert ids.mark_keys(np.tile(keys, (1000, 1)), np.zeros(100_000, np.int64)).sum() == 99_900
    assert ids.remembered == 100


def test_one_id_in_every_minute():
    ids, keys = Ids(Settings(dedup_window_ms=0)), np.ones((3000, 2), np.uint64)
    assert not ids.mark_keys(keys, np.arange(3000)).any()
    assert ids.mark_keys(keys, np.arange(3000)).all()


def test_arrays_that_do_not_fit_are_refused():
    ids = Ids(Settings())
    with pytest.raises(TypeError):
        ids.mark_keys(np.ones((2, 2), np.uint64), np.arange(3))
    with pytest.raises(ValueError):
        ids.mark_keys(np.ones((1, 2), np.uint64), np.array([-1]))


def test_stored_hashes_never_change():
    assert id_keys(columns_of([event(), event(type="click")])).tolist() == [
        [11031746450069242277, 12837354447089506137],
        [18410408716582791950, 1841279870406965690],
    ]
    assert [partition_of(name, 1000) for name in ("a", "a1", "é")] == [719, 276, 795]
