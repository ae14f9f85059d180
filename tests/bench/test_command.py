import json
import socket
import subprocess
import sys

import pytest

from kestrel.cli.main import main

SMALL = ["--scale", "0.005", "--advertisers", "40", "--warm-up", "1s", "--lateness", "2s", "--ahead", "2s"]


@pytest.mark.parametrize(
    ("flags", "cause"),
    [
        (["--shard", "0/2"], "--shard needs --url"),
        (["--campaigns", "5"], "at least --advertisers"),
        (["--kill-at", "5m"], "within --duration"),
        (["--batch", "10000", "--extra-bytes", "8000"], "exceed 16 MiB"),
        (["--url", "127.0.0.1:1"], "must look like"),
        (["--merge", __file__], "not written by this version"),
    ],
)
def test_mistakes_are_named(flags, cause, capsys):
    assert main(["bench", *flags]) == 1
    assert cause in capsys.readouterr().err
