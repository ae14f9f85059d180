"""What a stopped import advises never skips a row that the cluster may lack."""

import argparse
import asyncio

import pytest

from kestrel.cli import files
from kestrel.errors import KestrelError
from kestrel.loading.loader import Loader
from kestrel.loading.screening import Screen
from tests.client.fake_gateway import FakeGateway


@pytest.mark.parametrize("is_sending", [True, False])
@pytest.mark.parametrize("status", [409, 404, 403])
async def test_after_a_restore_nothing_is_called_durable_or_skipped(tmp_path, monkeypatch, capsys, status, is_sending):
    async def send_all(loader, sources, real=Loader._send_all):
        await real(loader, sources)
        if is_sending:
            await asyncio.Future()

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(Loader, "learn_settings", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(Screen, "note_readings", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(Loader, "_compare", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(Loader, "_send_all", send_all)
    (tmp_path / "log.csv").write_text("id,type,advertiser,campaign,time\ne,click,a,c,1799064000000\n")
    files.add_arguments(parser := argparse.ArgumentParser(), "10m")
    async with FakeGateway(lambda *_: "pending") as gateway:
        gateway.receipt_problems = [status]
        monkeypatch.setenv("KESTREL_URL", gateway.url)
        monkeypatch.setenv("KESTREL_TOKEN", "t")
        with pytest.raises(KestrelError):
            await asyncio.to_thread(files.run, parser.parse_args(["log.csv"]), True)
    said = capsys.readouterr().err
    assert "again" in said and "--from-line" not in said and "durable" not in said


async def test_no_file_is_left_out_before_its_rows_were_compared(tmp_path, monkeypatch, capsys):
    async def compare(_):
        raise asyncio.CancelledError

    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(Loader, "learn_settings", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(Screen, "note_readings", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(Loader, "_compare", compare)
    for name in "ab":
        (tmp_path / name).write_text(f"id,type,advertiser,campaign,time\n{name},click,a,c,1799064000000\n")
    files.add_arguments(parser := argparse.ArgumentParser(), "10m")
    async with FakeGateway(lambda *_: "saved") as gateway:
        monkeypatch.setenv("KESTREL_URL", gateway.url)
        monkeypatch.setenv("KESTREL_TOKEN", "t")
        await asyncio.to_thread(pytest.raises, asyncio.CancelledError, files.run, parser.parse_args(["a", "b"]), True)
    assert capsys.readouterr().err.strip() == "Stopped after 2 events. Running this again is safe."
