"""Files that may hold users' addresses are for their owner only."""

import os
import stat

import pytest

from kestrel.cli.output import whole_file
from kestrel.loading.rejects import Rejects
from kestrel.loading.rows import Reject


@pytest.mark.parametrize("exists", [False, True])
def test_rejects_and_exports_are_private_under_the_usual_umask(tmp_path, exists):
    paths, before = (tmp_path / "rejects", tmp_path / "export"), os.umask(0o022)
    try:
        for path in paths * exists:
            path.touch()
        (rejects := Rejects(paths[0])).add("log", [Reject(1, "is wrong", "203.0.113.9")])
        rejects.close()
        with whole_file(str(paths[1])) as file:
            file.write(b"203.0.113.9")
    finally:
        os.umask(before)
    assert [stat.S_IMODE(path.stat().st_mode) for path in paths] == [0o600, 0o600]
