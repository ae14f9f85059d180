"""`750.000` is judged by its whole file, wherever the file's parts end."""

import subprocess

import pytest

from kestrel.errors import Invalid
from kestrel.loading.commas import DecimalCommas
from kestrel.loading.mapping import Mapping
from kestrel.loading.measures import fitted
from kestrel.loading.source import Layout, Source, parts_from

MAPPING = Mapping(summed={"price": ("click",), "revenue": ("click",)})
AMBIGUOUS = "revenue '750.000' is ambiguous; write 750000 or 750.0000"


def reasons(path, first, last, commas=None):
    """Each end of the file has cells for `price;revenue`."""
    rows = (
        f"e{n};click;a;c;1799064000000;{'x' * 200};{cells}\n"
        for n, cells in enumerate([*first, *[";"] * 20_000, *last])
    )
    path.write_text("id;type;advertiser;campaign;time;note;price;revenue\n" + "".join(rows))
    source = Source(str(path), Layout(), MAPPING)
    parts = [*source.parts()]
    assert len(parts) > 1
    found = (fitted(each.convert(), source.mapping, each.flaws, each.columns, commas or each.commas) for each in parts)
    return [reason for _, some in found for reason in some.values()]


@pytest.mark.parametrize("sign", [";1.250.000", "2,50;"])
def test_a_sign_counts_from_any_part_and_summed_column(tmp_path, sign):
    assert reasons(tmp_path / "log.csv", [sign], [";750.000"]) == [AMBIGUOUS]
    assert reasons(tmp_path / "log.csv", [";750.000"], [sign]) == [AMBIGUOUS]


def test_the_point_is_decimal_without_a_sign_or_among_decimal_points(tmp_path):
    assert reasons(tmp_path / "log.csv", [";750.000"], [";1.250"]) == []
    assert reasons(tmp_path / "log.csv", [";750.000", ";0.5"], [";2,50"]) == []


def test_a_pipe_remembers_a_sign_and_stops_at_one_that_comes_too_late(tmp_path):
    assert reasons(tmp_path / "log.csv", [";2,50"], [";750.000"], DecimalCommas()) == [AMBIGUOUS]
    with pytest.raises(Invalid, match="from line 2 on"):
        reasons(tmp_path / "log.csv", [";750.000"], [";2,50"], DecimalCommas())


def test_a_resumed_pipe_heeds_the_parts_that_it_skips(tmp_path):
    reasons(path := tmp_path / "log.csv", [";2,50"], [";750.000"])
    with subprocess.Popen(["cat", path], stdout=subprocess.PIPE) as cat:
        source = Source(f"/dev/fd/{cat.stdout.fileno()}", Layout(), MAPPING)
        (last,) = parts_from(source, 20_003)
    assert [*fitted(last.convert(), source.mapping, {}, last.columns, last.commas)[1].values()] == [AMBIGUOUS]
