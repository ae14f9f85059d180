"""A crowd of dear handshakes is asked for P-256, and nobody else is."""

import contextlib
import ssl
import subprocess

import pytest

from kestrel.cluster.config import TlsFiles
from kestrel.http.api import Api
from kestrel.http.key_exchange import KeyExchange
from kestrel.net.certificates import Certificates, _handshake
from tests.gateway.harness import eventually, running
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


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
@pytest.mark.parametrize("first_bytes", [20, 1 << 14], ids=["a hello in two parts", "a whole hello"])
def test_a_client_without_p256_connects_while_others_are_asked(files, monkeypatch, version, first_bytes):
    """Bug 1582. TLS 1.2 wants the certificate's curve among the client's, so that is P-384 too."""
    monkeypatch.setattr(KeyExchange, "choose", lambda exchange, _: exchange._pinned)
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-384", "-nodes", "-keyout", files.key]
    subprocess.run(["openssl", "req", "-x509", *key, "-subj", "/CN=n", "-out", files.cert], check=True)
    client, up, down = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.MemoryBIO(), ssl.MemoryBIO()
    client.check_hostname, client.verify_mode, client.maximum_version = False, ssl.CERT_NONE, version
    client.set_ecdh_curve("secp384r1")
    session = client.wrap_bio(down, up)
    with running(Api(), tls=files.server_context()) as web:
        link = web.connect().socket
        with pytest.raises(ssl.SSLWantReadError):
            session.do_handshake()
        link.sendall(up.read(first_bytes))
        eventually(lambda: web.do(lambda: any(each.session for each in web.server._handshakes._all)))
        while not session.version():
            link.sendall(up.read())
            assert down.write(link.recv(1 << 16))
            with contextlib.suppress(ssl.SSLWantReadError):
                session.do_handshake()
        link.sendall(up.read())
        eventually(lambda: web.server.connections)
