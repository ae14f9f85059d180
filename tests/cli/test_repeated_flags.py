"""A flag that takes one value never drops another."""

import pytest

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
