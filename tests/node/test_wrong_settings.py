"""A wrong setting is refused at the start, and ends no running node. `tests/bucket/test_variables.py` has more."""

import argparse

import pytest

from kestrel.cli import node
from kestrel.counting.plugins import import_plugins
from kestrel.errors import Invalid


@pytest.mark.parametrize(
    ("flags", "named"),
    [
        ("--sqlite meta --expected-nodes -1", "--expected-nodes"),
        ("--etcd http://127.0.0.1:99999", "etcd's addresses"),
        ("--etcd http://127.0.0.1:1,http://[zz]:1", "etcd's addresses"),
    ],
)
def test_a_node_names_the_setting(tmp_path, flags, named):
    (secret := tmp_path / "secret").write_text("s" * 32)
    node.add_arguments(parser := argparse.ArgumentParser())
    with pytest.raises(Invalid, match=named):
        node.configure(parser.parse_args(["--name=n", f"--dir={tmp_path}", f"--secret-file={secret}", *flags.split()]))


def test_a_plugin_that_exits_on_import_only_counts_as_not_installed(tmp_path, monkeypatch):
    (tmp_path / "exiting_plugin.py").write_text("raise SystemExit('a setting is missing')")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("KESTREL_PLUGINS", "exiting_plugin")
    assert "a setting is missing" in import_plugins.__wrapped__()[0]
