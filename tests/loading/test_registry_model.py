"""Random imports against a model that remembers every row, where the registry has only spans."""

from itertools import combinations
from random import Random

import pytest
from msgspec.structs import replace

from kestrel.errors import Conflict
from kestrel.sources import registry
from kestrel.sources.wire import Claim
from tests.loading.test_source_registry import overlap, source

RUN = b"run"


class Model:
    """A row is an advertiser, a time, and a number of its own."""

    def __init__(self):
        self.stored, self.rows, self.salts, self.declared = {}, {}, {}, set()

    def source(self, name, rows, salt):
        times = {key: [time for each, time, _ in rows if each == key] for key, _, _ in rows}
        made = source(str(rows[0]).encode(), [(key, min(each), max(each)) for key, each in times.items()], salt)
        version = registry.decode(self.stored[name]).fingerprint.version + 1 if name in self.stored else 1
        return replace(made, fingerprint=replace(made.fingerprint, version=version, rows=len(rows)))

    def load(self, appended, salt, apart_from=()):
        """One command. Returns its error, if it has one."""
        files = {name: self.rows.get(name, []) + rows for name, rows in appended.items()}
        sources = {name: self.source(name, rows, salt) for name, rows in files.items()}
        times = {name: (min(row[1] for row in rows), max(row[1] for row in rows)) for name, rows in appended.items()}
        try:
            self.stored |= registry.changes_for(Claim(sources, False, [*apart_from], times, RUN), self.stored, 0, 0)
        except Conflict as error:
            return str(error)
        for name, rows in appended.items():
            for other in self.rows.keys() - files.keys() - {*apart_from}:
                if self.salts[other] == salt and frozenset((name, other)) not in self.declared:
                    assert not {*rows} & {*self.rows[other]}, f"{name} has counted rows of {other} again"
        self.declared |= {frozenset(pair) for pair in combinations(files, 2) if overlap(*map(sources.get, pair))}
        self.rows |= files
        self.salts |= dict.fromkeys(files, salt)
        return ""

    def load_as_advised(self, name, rows, salt):
        apart_from = []
        while error := self.load({name: rows}, salt, apart_from):
            if "--apart-from" in error:
                other = error.split("'")[-2]
                assert other not in apart_from
                apart_from.append(other)
            else:
                assert "--id-salt" in error and name not in self.rows and salt != name.encode()
                salt = name.encode()

    def widen(self, name):
        """As a full registry does."""
        self.stored[name] = registry.encode(replace(registry.decode(self.stored[name]), spans=b""))

    def free(self, name):
        claim = Claim({name: self.source(name, self.rows[name], self.salts[name])}, run=RUN, frees=True)
        self.stored |= registry.changes_for(claim, self.stored, 0, 0)


@pytest.mark.parametrize("seed", range(4))
def test_no_row_counts_twice_undeclared_and_new_rows_always_have_a_way_in(seed):
    draw, numbers, refused_copies = Random(seed), iter(range(10**6)), 0

    def new_rows():
        start = draw.randrange(200)
        return [(draw.randrange(2), start + draw.randrange(4), next(numbers)) for _ in range(draw.randrange(1, 4))]

    for _ in range(25):
        model = Model()
        for _ in range(25):
            names = draw.sample("abcde", draw.choice([1, 1, 1, 1, 2]))
            salt = model.salts.get(names[0], draw.choice([b"", b"", b"", b"salt"]))
            appended = {name: new_rows() for name in names if model.salts.get(name, salt) == salt}
            others = sorted(model.rows.keys() - appended.keys())
            if others and draw.random() < 0.4:
                copy = draw.choice(model.rows[draw.choice(others)])
                appended[names[0]] = [*draw.choice([[], [], appended[names[0]]]), copy]
                refused_copies += bool(model.load(appended, salt, draw.sample(others, draw.random() < 0.2)))
            elif model.load(appended, salt):
                for name, rows in appended.items():
                    model.load_as_advised(name, rows, salt)
            if model.rows and draw.random() < 0.2:
                draw.choice([model.widen, model.free])(draw.choice([*model.rows]))
    assert refused_copies > 50


def test_a_source_that_grew_past_another_needs_no_flag_and_can_not_take_its_rows():
    model, days = Model(), [[(1, 10 * day, day)] for day in range(4)]
    assert not any(model.load({name: rows}, b"") for name, rows in zip("abaa", days, strict=True))
    assert "has grown to overlap" in model.load({"a": days[1]}, b"")
    assert "has grown to overlap" in model.load({"b": days[2]}, b"")
