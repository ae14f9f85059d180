"""A flag that takes one value never drops another."""

import pytest

from kestrel.cli import epochs, files, rates
from kestrel.errors import Invalid
from tests.cli.test_empty_arguments import parse


@pytest.mark.parametrize(
    ("command", "flag"),
    [
        ("invoice rates acme --campaign a --cpc 1 --campaign b --cpc 2", "--campaign"),
        ("import a.csv --source one --source two", "--source"),
        ("replay rules.json --from 2d --from=3d", "--from"),
    ],
)
def test_two_values_are_refused(command, flag, capsys):
    with pytest.raises(SystemExit):
        parse(command.split())
    assert f"{flag}: is given twice" in capsys.readouterr().err


def test_the_same_value_a_list_and_a_servers_flag_may_repeat():
    args = parse(["import", "a.csv", "--tz", "UTC", "--tz", "UTC", "--null", "-", "--null", "N/A"])
    assert args.null == ["-", "N/A"]
    assert parse(["up", "--dir", "data", "--nodes", "3", "--nodes", "5"]).nodes == 5


@pytest.mark.parametrize(
    ("read", "command"),
    [
        (rates._edits, "invoice rates acme --each sale=1 --campaign vip --each sale=2"),
        (epochs._measures, "replay --sum click=a --sum click=b"),
        (epochs._measures, "measure --view geo= --view geo=country"),
        (files.mapping_of, "import a.csv --value type:1=click --value type:1=impression"),
    ],
)
def test_a_flag_that_may_repeat_names_nothing_twice(read, command):
    with pytest.raises(Invalid, match="twice; keep one"):
        read(parse(command.split()))
