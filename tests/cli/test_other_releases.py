"""A command that can't read a cluster's answer says so if the releases differ, and hides no bug if they don't."""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import msgspec
import pytest

from kestrel import levels
from kestrel.cli.main import main


@pytest.fixture
def answers(monkeypatch):
    """What a stand-in gateway answers to /metrics, and to everything else."""
    bodies = {"/metrics": b"kestrel_partitions 6.0\n", "": b'{"state": "healthy"}'}

    class Gateway(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(bodies.get(self.path, bodies[""]))

        def log_message(self, *_):
            pass

    with HTTPServer(("127.0.0.1", 0), Gateway) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        monkeypatch.setenv("KESTREL_URL", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("KESTREL_TOKEN", "token")
        yield bodies
        server.shutdown()


@pytest.mark.parametrize("command", ["status", "cluster wait", "cluster drain n0", "token list", "replay list"])
def test_an_older_cluster_is_named(answers, command, capsys):
    assert main(command.split()) == 1
    assert "the cluster runs Kestrel older than 0.3.0" in capsys.readouterr().err


def test_a_newer_cluster_is_named_and_a_bug_stays_a_bug(answers, shared_cluster, capsys):
    answers["/metrics"] = own = shared_cluster.get("/metrics").body
    with pytest.raises(msgspec.ValidationError):
        main(["status"])
    answers["/metrics"] = own.replace(f'release="{levels.RELEASE}"'.encode(), b'release="9.1.0"')
    assert main(["status"]) == 1 and "runs Kestrel 9.1.0" in capsys.readouterr().err


def test_no_backup_is_taken_of_a_cluster_that_records_no_marks(answers, tmp_path, capsys):
    answers[""] = b'{"cluster":"c","settings":{},"time":0,"positions":[],"shared":{"orders":[],"revoked":[]}}'
    assert main(["backup", str(tmp_path)]) == 1
    assert "the cluster runs Kestrel older" in capsys.readouterr().err and not (tmp_path / "manifest.json").exists()
