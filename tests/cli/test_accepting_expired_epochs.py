"""`kestrel replay accept` reports what it did, also for an epoch that can no longer be shown."""

from kestrel.cli.main import main
from kestrel.client import Client
from kestrel.errors import Expired


def test_accepting_an_expired_epoch_succeeds(monkeypatch, capsys):
    posted = []

    def call(self, method, path, *args, **kwargs):
        if method == "GET":
            raise Expired("epoch 2 has expired")
        posted.append(path)

    monkeypatch.setattr(Client, "call", call)
    monkeypatch.setenv("KESTREL_URL", "http://127.0.0.1:1")
    monkeypatch.setenv("KESTREL_TOKEN", "unused")
    assert main(["replay", "accept", "2"]) == 0
    assert posted == ["/v1/epochs/2/accept"] and "Epoch 2 is expired" in capsys.readouterr().out
    assert main(["replay", "show", "2"]) == 1
