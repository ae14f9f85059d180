"""A crowd of dear handshakes is asked for P-256, and nobody else is."""

import ssl

import pytest

from kestrel.cluster.config import TlsFiles
from kestrel.http.api import Api
from kestrel.http.key_exchange import KeyExchange
from kestrel.net.certificates import Certificates, _handshake
from tests.gateway.harness import running
from tests.launch.certificates import issue, make_certificates


@pytest.fixture
def files(tmp_path):
    return TlsFiles(**make_certificates(tmp_path))


def choices(exchange, usual, is_crowded, usual_s, pinned_s):
    chosen = []
    for _ in range(1000):
        chosen.append(context := exchange.choose(is_crowded))
        exchange.note(context, usual_s if context is usual else pinned_s)
    return chosen


@pytest.mark.parametrize(
    ("is_crowded", "usual_s", "pinned_s", "asked"),
    [
        (True, 0.0024, 0.0004, range(980, 1000)),
        (False, 0.0024, 0.0004, [0]),
        (True, 0.0003, 0.0004, [0]),
        (True, 0.004, 0.0042, range(100)),
    ],
    ids=["P-384", "few", "X25519", "long RSA key"],
)
def test_only_a_crowd_that_it_makes_cheaper_is_asked(files, is_crowded, usual_s, pinned_s, asked):
    usual = files.server_context()
    assert 1000 - choices(KeyExchange(usual), usual, is_crowded, usual_s, pinned_s).count(usual) in asked


def test_nobody_is_asked_where_the_settings_forbid_p256(files):
    (usual := files.server_context()).set_ecdh_curve("secp384r1")
    assert set(choices(KeyExchange(usual), usual, True, 0.0024, 0.0004)) == {usual}


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_a_client_that_is_asked_gets_the_renewed_certificate(files, tmp_path, version):
    certificates, client = Certificates(files, "127.0.0.1"), files.client_context()
    usual, client.maximum_version = certificates.server_context(), version
    pinned = choices(KeyExchange(usual), usual, True, 0.0024, 0.0004)[-1]
    first = _handshake(client, pinned, "127.0.0.1")
    issue(tmp_path)
    certificates.reload()
    assert first != _handshake(client, pinned, "127.0.0.1") == _handshake(client, usual, "127.0.0.1")
    client.set_ecdh_curve("secp384r1")
    with pytest.raises(ssl.SSLError):
        _handshake(client, pinned, "127.0.0.1")


def test_asking_changes_no_other_setting(files):
    usual = files.server_context()
    usual.minimum_version, usual.options = ssl.TLSVersion.TLSv1_3, usual.options | ssl.OP_NO_TICKET
    usual.set_ciphers("ECDHE+AES256+AESGCM:@SECLEVEL=3")
    pinned = choices(KeyExchange(usual), usual, True, 0.0024, 0.0004)[-1]
    assert pinned is not usual and pinned.get_ciphers() == usual.get_ciphers()
    for setting in "minimum_version", "options", "security_level":
        assert getattr(pinned, setting) == getattr(usual, setting)


def test_a_client_without_p256_is_shut_out_only_once_for_connecting_often(files, monkeypatch):
    monkeypatch.setattr("kestrel.http.handshakes._CROWDED_S", 600)
    monkeypatch.setattr("kestrel.http.key_exchange._DEAR_S", 0)
    (client := files.client_context()).set_ecdh_curve("secp384r1")
    failed = []
    with running(Api(), tls=files.server_context()) as web:
        for number in range(20):
            try:
                web.connect(client).call("GET", "/")
            except OSError:
                failed.append(number)
    assert failed == [16]
