import asyncio
import shutil
import ssl
import time
from pathlib import Path
from unittest.mock import patch

import pytest

from kestrel.cluster.config import TlsFiles
from kestrel.net.certificates import Certificates
from tests.launch.certificates import issue, issue_at, make_certificates, request

DAY_S = 86_400


@pytest.fixture
def files(tmp_path):
    return TlsFiles(**make_certificates(tmp_path))


async def served(certificates, files):
    """The certificate that a new connection is shown."""
    async with await asyncio.start_server(
        lambda _, w: w.close(), "127.0.0.1", 0, ssl=certificates.server_context()
    ) as server:
        trust = ssl.create_default_context(cafile=files.ca)
        _, writer = await asyncio.open_connection(*server.sockets[0].getsockname(), ssl=trust)
        shown = writer.get_extra_info("peercert")
        writer.transport.abort()
        return shown["serialNumber"]


async def test_a_renewed_pair_is_served_and_expiry_is_that_of_the_first_to_end(files, tmp_path):
    issue(tmp_path, days=1)
    certificates = Certificates(files, "127.0.0.1")
    first, dialling = await served(certificates, files), certificates.client_context()
    assert certificates.expires == pytest.approx(time.time() + DAY_S, abs=3600)
    issue(tmp_path, days=30)
    certificates.reload()
    assert await served(certificates, files) != first and certificates.client_context() is not dialling
    assert certificates.expires == pytest.approx(time.time() + 2 * DAY_S, abs=3600), "the authority's"
    assert not certificates.alarm


def test_a_certificate_that_expires_while_it_is_in_use_raises_an_alarm(files):
    """Bug 2092."""
    (certificates := Certificates(files, "127.0.0.1")).reload()
    assert not certificates.alarm
    with patch("time.time", return_value=certificates.expires + 1):
        certificates.reload()
    assert "it has expired" in certificates.alarm


def half_written(folder):
    issue(folder)
    (folder / "machine.pem").write_bytes((folder / "machine.pem").read_bytes()[:300])


def only_the_key(folder):
    before = (folder / "machine.pem").read_bytes()
    issue(folder)
    (folder / "machine.pem").write_bytes(before)


def of_another_authority(folder):
    (folder / "other").mkdir()
    other = make_certificates(folder / "other")
    for name in "cert", "key":
        shutil.copy(other[name], folder)


@pytest.mark.parametrize(
    "spoil",
    [
        half_written,
        only_the_key,
        of_another_authority,
        lambda folder: issue(folder, names="DNS:elsewhere"),
        lambda folder: issue_at(folder, -10),
        lambda folder: issue_at(folder, 1),
        lambda folder: Path(folder, "machine.key").unlink(),
    ],
)
async def test_a_bad_pair_is_reported_and_the_old_one_stays(files, tmp_path, spoil):
    certificates = Certificates(files, "127.0.0.1")
    first, expires = await served(certificates, files), certificates.expires
    spoil(tmp_path)
    certificates.reload()
    assert files.cert in certificates.alarm
    assert (await served(certificates, files), certificates.expires) == (first, expires)
    issue(tmp_path)
    certificates.reload()
    assert not certificates.alarm and await served(certificates, files) != first


@pytest.mark.parametrize(
    ("usage", "for_etcd", "is_taken"),
    [("", True, False), ("serverAuth,clientAuth", True, False), ("serverAuth", True, True), ("", False, True)],
)
async def test_a_renewal_must_keep_the_usage_that_etcd_may_need(files, tmp_path, usage, for_etcd, is_taken):
    issue(tmp_path, usage=usage)
    certificates = Certificates(files, "127.0.0.1", for_etcd=for_etcd)
    first = await served(certificates, files)
    issue(tmp_path, usage="serverAuth")
    certificates.reload()
    assert (await served(certificates, files) != first) == is_taken == ("clientAuth" not in certificates.alarm)
    with patch("time.time", lambda: certificates.expires - 60):
        certificates.reload()
    assert await served(certificates, files) != first and not certificates.alarm


def test_a_node_that_starts_with_an_expired_certificate_says_since_when(files, tmp_path):
    issue_at(tmp_path, -10)
    certificates = Certificates(files, "127.0.0.1")
    assert "expired" in certificates.alarm
    assert certificates.expires == pytest.approx(time.time() - 8 * DAY_S, abs=DAY_S)


def chain(folder, root_days, intermediate_days, trusted):
    """The machine's file holds its own certificate, and then that of the intermediate authority which signed it."""
    request(folder, "root", root_days, "-subj", "/O=Root")
    request(folder, "ca", intermediate_days, "-subj", "/O=Intermediate", "-CA", "root.pem", "-CAkey", "root.key")
    issue(folder, days=30, names="DNS:k1.test")
    for name, parts in ("chain", ["machine", "ca"]), ("trusted", trusted):
        (folder / f"{name}.pem").write_bytes(b"".join((folder / f"{part}.pem").read_bytes() for part in parts))
    return TlsFiles(*(str(folder / name) for name in ("chain.pem", "machine.key", "trusted.pem")))


@pytest.mark.parametrize(
    ("root_days", "intermediate_days", "trusted"),
    [(90, 3, ["root"]), (3, 90, ["root"]), (3, 90, ["ca", "root"]), (90, 3, ["ca"])],
)
def test_a_chain_is_trusted_by_any_of_its_authorities_and_ends_with_its_first_link(
    tmp_path, root_days, intermediate_days, trusted
):
    certificates = Certificates(chain(tmp_path, root_days, intermediate_days, trusted), "k1.test.")
    assert not certificates.alarm
    assert certificates.expires == pytest.approx(time.time() + 3 * DAY_S, abs=3600)


def test_a_new_authority_of_the_same_name_does_not_hide_the_expiry_of_the_one_in_use(files, tmp_path):
    issue(tmp_path, days=30)
    request(tmp_path, "next", 90, "-subj", "/O=Kestrel CA")
    Path(files.ca).write_bytes(Path(files.ca).read_bytes() + (tmp_path / "next.pem").read_bytes())
    assert Certificates(files, "127.0.0.1").expires == pytest.approx(time.time() + 2 * DAY_S, abs=3600)
