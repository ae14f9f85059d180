"""An argument that an unset shell variable has emptied stops the command before it does anything."""

import argparse

import pytest

from kestrel.cli import main

TEXTS = {"--note", "--notice", "--null", "--search"}


def flags_with_values(parser, words):
    for action in parser._actions:
        if isinstance(action, argparse._SubParsersAction):
            for name, inner in action.choices.items():
                yield from flags_with_values(inner, [*words, name])
        elif action.nargs != 0:
            yield from ([*words, flag] for flag in action.option_strings)


def parse(words):
    return main._parse(main.build_parser(words[0]), words)


@pytest.mark.parametrize("command", main.COMMANDS)
def test_every_flag_that_is_not_free_text_refuses_to_be_empty(command, capsys):
    parser = main.build_parser(command)
    for *words, flag in flags_with_values(parser, []):
        if flag in TEXTS or (command, flag) == ("token", "--name"):
            continue
        for given in [[flag, ""], [f"{flag}="]][: 1 + flag.startswith("--")]:
            with pytest.raises(SystemExit):
                main._parse(parser, [*words, *given])
            assert f"after {flag} is empty" in capsys.readouterr().err


@pytest.mark.parametrize("words", [["audit", ""], ["replay", ""], ["invoice", "rates", "", "--file", "prices.csv"]])
def test_so_does_a_name(words, capsys):
    with pytest.raises(SystemExit):
        parse(words)
    assert "is empty" in capsys.readouterr().err


def test_free_text_may_be_empty():
    assert parse(["replay", "rules.json", "--note", "", "--notice="]).note == ""
    assert parse(["import", "a.csv", "--null", ""]).null == [""]
    assert parse(["token", "admin", "--name", ""]).name == ""
