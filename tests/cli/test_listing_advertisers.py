"""A command outwaits the gateway's search for a leader, so that it hears which partition has none."""

import pytest

from kestrel.billing.advertisers import LIST_S
from kestrel.cli.main import main
from kestrel.client.transport import Transport
from kestrel.errors import Unavailable


@pytest.mark.parametrize("words", ["export --all --from 1h", "invoice issue --all --month 2026-12"])
def test_a_dead_partition_is_not_blamed_on_the_gateway(monkeypatch, capsys, words):
    async def call(_, request, timeout, *args, **options):
        assert timeout > request.silence, "another gateway must get its turn"
        assert request.path == "/v1/advertisers" and request.silence < LIST_S + 10, "a frozen gateway must be left"
        raise Unavailable("partition 1 has no leader" if request.silence > LIST_S else "the gateway stopped answering")

    monkeypatch.setattr(Transport, "call", call)
    monkeypatch.setenv("KESTREL_URL", "http://127.0.0.1:1")
    monkeypatch.setenv("KESTREL_TOKEN", "token")
    assert main(words.split()) != 0
    assert "partition 1" in capsys.readouterr().err
