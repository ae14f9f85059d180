"""A node's `identity` and `metadata` files can be made anew, so neither may keep it from starting."""

import errno
import io
import os
from pathlib import Path

import pytest

from kestrel.cluster import identity
from kestrel.cluster.config import NodeConfig
from kestrel.cluster.mirror import Mirror
from kestrel.cluster.view import ClusterView


async def start(config):
    view = ClusterView(config.open_meta())
    try:
        await view.start(config)
    finally:
        await view.meta.close()


@pytest.mark.parametrize("name", ["identity", "metadata"])
@pytest.mark.parametrize("bad_inode", [True, False])
async def test_a_node_starts_and_writes_the_file_again(tmp_path, monkeypatch, name, bad_inode):
    config = NodeConfig(name="n1", dir=tmp_path / "n1", secrets=("secret",), meta=str(tmp_path / "meta"), machine="m1")
    await start(config)
    victim = config.dir / name

    def failing(real, code):
        def call(*arguments, **options):
            if any(isinstance(each, str | Path) and Path(each) == victim for each in arguments):
                raise OSError(code, os.strerror(code))
            return real(*arguments, **options)

        return call

    with monkeypatch.context() as patches:
        patches.setattr(io, "open", failing(io.open, errno.EUCLEAN if bad_inode else errno.EIO))
        for call in ("stat", "replace") if bad_inode else ():
            patches.setattr(os, call, failing(getattr(os, call), errno.EUCLEAN))
        await start(config)
    if bad_inode:
        victim.unlink()  # As a check of the file system would.
    assert identity.read_folder(config.dir).node == "n1" and Mirror.read(config.dir).items
