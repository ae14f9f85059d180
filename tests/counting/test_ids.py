"""The tables of ids, at sizes where they fill up, expire and give up the interpreter lock."""

from copy import deepcopy
from pathlib import Path

import numpy as np
import pytest

from kestrel.counting.decode import partition_of
from kestrel.counting.definition import DUPLICATE, ECHOES_LATE, id_keys
from kestrel.counting.id_pages import zeros
from kestrel.counting.ids import Ids, Run, _Table
from kestrel.settings import END_OF_TIME, Settings
from tests.counting.traffic import MINUTE, columns_of, event


def fresh_keys(random, count):
    return random.integers(0, 2**64, (count, 2), np.uint64)


def test_ids_survive_growth_until_they_expire():
    random, ids, history = np.random.default_rng(1), Ids(Settings()), []
    for minute in range(30):
        ids.forget(minute - 7)
        history.append(fresh_keys(random, 100_000))
        for batch in np.array_split(history[-1], 10):
            assert not ids.mark_keys(batch, np.full(len(batch), minute)).any()
        assert ids.remembered >= 100_000 * min(minute + 1, 8) and ids.memory_bytes <= 60_000_000
        assert minute < 16 or ids.remembered == 800_000 <= ids.memory_bytes / 20 <= 1.5 * ids.remembered
    for minute, keys in enumerate(history):
        assert ids.mark_keys(keys, np.full(len(keys), minute)).sum() == (len(keys) if minute >= 22 else 0)


def test_ids_are_found_and_sealed_once_while_they_move_to_a_larger_table():
    random, ids = np.random.default_rng(5), Ids(Settings())
    keys, minute = fresh_keys(random, 150_000), MINUTE + random.integers(0, 3, 150_000)
    late = random.random(150_000) < 0.2
    for end in range(1000, len(keys) + 1, 1000):
        new, old = slice(end - 1000, end), random.integers(0, end, 100)
        assert not ids.flags(keys[new], minute[new], late[new]).any()
        assert ids.seal(0, 1).ids == ids.remembered == end
        flags = deepcopy(ids).flags(keys[old], minute[old], None)
        assert flags.tolist() == (DUPLICATE | ECHOES_LATE * late[old]).tolist()


@pytest.mark.parametrize("batch", [2000, 30_000])
def test_no_batch_clears_a_whole_table(monkeypatch, batch):
    """Fresh pages are dear, and a leader that is silent for half a second is replaced. Overload makes batches large."""
    random, ids, begin, cleared = np.random.default_rng(7), Ids(Settings()), _Table.begin, []
    monkeypatch.setattr(
        _Table, "begin", lambda self, *given: cleared.append(len(self.slots[self._cleared :])) or begin(self, *given)
    )
    for _ in range(1_500_000 // batch):
        ids.mark_keys(fresh_keys(random, batch), np.full(batch, MINUTE))
    assert ids.memory_bytes > 50 << 20 and max(cleared) <= 10 << 20


@pytest.mark.parametrize(("run_after_s", "most_bytes"), [(3, 30), (35, 47)])
def test_steady_generations_take_few_bytes_an_id(run_after_s, most_bytes):
    random, ids, peaks = np.random.default_rng(6), Ids(Settings()), [0] * 5
    ids.forget(MINUTE - 16)
    for generation in range(len(peaks)):
        ids.forget(MINUTE - 15 + generation)
        for second in range(60):
            if second == run_after_s:  # The earlier generations' run arrives. Its own ids are of no concern here.
                ids.adopt(Run(Path(), -1, range(MINUTE - 10 + generation), 0, 0, 0, 0, (zeros(0),) * 2, np.zeros(0)))
            ids.mark_keys(fresh_keys(random, 10_000), np.full(10_000, MINUTE + generation))
            peaks[generation] = max(peaks[generation], ids.memory_bytes)
    assert 20 * 600_000 < peaks[-1] < most_bytes * 600_000


def test_memory_returns_after_a_burst():
    random, ids = np.random.default_rng(2), Ids(Settings())
    ids.mark_keys(fresh_keys(random, 1_000_000), np.full(1_000_000, MINUTE))
    for minute in range(MINUTE + 1, MINUTE + 4):
        ids.forget(minute)
        ids.mark_keys(fresh_keys(random, 1000), np.full(1000, minute))
    assert ids.memory_bytes <= 50 * ids.remembered == 50_000
    ids.forget(MINUTE + 4)
    assert ids.memory_bytes == 0


def plain_flags(seen, keys, minutes, lates, window, floor):
    """What `Ids.flags` should give. `seen` maps a key to its minutes, and those to whether a late record had them."""
    for key, minute, late in zip(map(bytes, keys), minutes.tolist(), lates.tolist(), strict=True):
        earlier = seen.setdefault(key, {})
        copies = [was_late for at, was_late in earlier.items() if at >= floor and abs(at - minute) <= window]
        yield DUPLICATE * bool(copies) | ECHOES_LATE * any(copies)
        earlier[minute] = earlier.get(minute, False) or late


@pytest.mark.parametrize("seed", range(6))
def test_flags_hold_while_tables_fill_and_expire(seed):
    random, seen, floor = np.random.default_rng(seed), {}, 0
    ids, pool, now = Ids(Settings()), fresh_keys(random, 60_000), [0, MINUTE, END_OF_TIME - 10**6][seed % 3]
    if seed >= 3:  # Few tags and few homes, so that probes are long.
        pool[:3000, 0] = random.choice(np.array([0, 2**63, 2**64 - 1], np.uint64), 3000)
        pool[:3000, 1] = random.permutation(3000).astype(np.uint64) * np.uint64(357_913 << 34) | np.uint64(seed % 2)
    for size in [30_000, 30_000, 50, *[500] * 30, 40_000, *[50] * 60]:
        now += int(random.choice([0, 1, 2, 40], p=[0.5, 0.3, 0.18, 0.02]))
        if size < 1000:
            ids.forget(floor := max(floor, now - 15))
        keys, late = pool[random.integers(0, len(pool) if size > 500 else 4000, size)], random.random(size) < 0.1
        minute = np.maximum(0, now + random.integers(-20, 3, size) + 70_000 * (random.random(size) < 0.0002))
        assert ids.flags(keys, minute, late).tolist() == list(plain_flags(seen, keys, minute, late, 5, floor))
    assert ids.remembered >= sum(minute >= floor for minutes in seen.values() for minute in minutes)


def test_every_bit_tells_keys_apart():
    ids, keys = Ids(Settings()), fresh_keys(np.random.default_rng(4), 100)
    minute = np.zeros(len(keys), np.int64)
    ids.mark_keys(keys, minute)
    for word, bit in np.ndindex(2, 64):
        changed = keys.copy()
        changed[:, word] ^= np.uint64(1 << bit)
        assert not ids.mark_keys(changed, minute).any()
    assert ids.mark_keys(keys, minute).all()


def test_a_retry_storm_takes_no_memory():
    ids, keys = Ids(Settings()), fresh_keys(np.random.default_rng(3), 100)
    assert ids.mark_keys(np.tile(keys, (1000, 1)), np.zeros(100_000, np.int64)).sum() == 99_900
    assert ids.remembered == 100


def test_one_id_in_every_minute():
    ids, keys = Ids(Settings(dedup_window_ms=0)), np.ones((3000, 2), np.uint64)
    assert not ids.mark_keys(keys, np.arange(3000)).any()
    assert ids.mark_keys(keys, np.arange(3000)).all()


@pytest.mark.parametrize("window", [0, 1, 5])
def test_a_few_ids_in_scattered_minutes(window):
    random, ids = np.random.default_rng(window), Ids(Settings(dedup_window_ms=window * 60_000))
    keys, minute = fresh_keys(random, 3)[random.integers(0, 3, 2000)], random.integers(0, 4000, 2000)
    late = random.random(2000) < 0.3
    assert ids.flags(keys, minute, late).tolist() == list(plain_flags({}, keys, minute, late, window, 0))


@pytest.mark.timeout(60)
def test_one_id_in_every_minute_of_four_years():
    """If each record met all the id's earlier minutes, this would take hours."""
    minute = np.random.default_rng(6).permutation(2_000_000)
    ids, keys = Ids(Settings()), np.ones((len(minute), 2), np.uint64)
    originals = np.sort(minute[~ids.mark_keys(keys, minute)])
    assert np.diff(originals).min() == 6 and 0.08 < len(originals) / len(minute) < 0.1  # One in 11 precedes the rest.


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
