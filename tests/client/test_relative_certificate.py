"""A relative `ca_file` is the one in the folder where the client was made."""

import shutil

import certifi
import pytest

from kestrel.client import AsyncClient
from kestrel.errors import Unreachable


async def test_the_certificate_is_found_after_the_program_has_changed_folder(tmp_path, monkeypatch):
    shutil.copy(certifi.where(), tmp_path / "ca.pem")
    monkeypatch.chdir(tmp_path)
    async with AsyncClient("https://127.0.0.1:1", "t", ca_file="ca.pem") as client:
        monkeypatch.chdir(tmp_path.parent)
        with pytest.raises(Unreachable, match="can't connect"):
            await client.counts("a1", 0, 60_000)
