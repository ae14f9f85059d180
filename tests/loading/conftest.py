import json
from dataclasses import dataclass
from pathlib import Path

import pytest

from kestrel.cli.main import main
from kestrel.loading.text import Text


@dataclass
class Result:
    status: int
    events: list[dict]
    rejects: dict[int, str]
    """Reasons by line."""
    message: str


@pytest.fixture
def read(tmp_path, capsysbinary):
    """Runs `kestrel import --dry-run` on a file with this content."""

    def run(content: str | bytes | Path, *flags: str, name: str = "events.csv") -> Result:
        path, rejects = tmp_path / name, tmp_path / "rejects"
        rejects.unlink(missing_ok=True)
        if isinstance(content, Path):
            path = content
        else:
            path.write_bytes(content.encode() if isinstance(content, str) else content)
        status = main(["import", str(path), "--dry-run", "--rejects", str(rejects), *flags])
        out, err = capsysbinary.readouterr()
        records = map(json.loads, rejects.read_bytes().splitlines() if rejects.exists() else [])
        reasons = {record["line"]: record["reason"] for record in records}
        return Result(status, [json.loads(line) for line in out.splitlines()], reasons, err.decode())

    return run


@pytest.fixture
def small_pieces(monkeypatch):
    """Makes every row straddle the edge of a piece."""
    whole = Text.read
    calls = iter(range(10**9))
    monkeypatch.setattr(Text, "read", lambda self, size=0: whole(self, 61 if next(calls) else 200))
