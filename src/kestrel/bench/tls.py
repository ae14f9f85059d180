"""TLS for a run: a certificate for the cluster that it starts, and the context of its clients."""

import os
import ssl
import subprocess
from functools import cache
from pathlib import Path

from kestrel.errors import Invalid, Unavailable
from kestrel.net.tls import trusting

CA_VARIABLE = "KESTREL_CA_FILE"


@cache
def client_context() -> ssl.SSLContext:
    """Trusts the authority in KESTREL_CA_FILE, or else the system's."""
    path = os.environ.get(CA_VARIABLE) or None
    try:
        return trusting(path)
    except OSError as error:
        raise Invalid(f"can't load {path}, which {CA_VARIABLE} names: {error}") from None


def files_in(folder: Path) -> tuple[Path, Path]:
    """The certificate, which is its own authority, and its key."""
    return folder.absolute() / "bench-tls.pem", folder.absolute() / "bench-tls.key"


def certify(folder: Path, hosts: list[str]) -> None:
    certificate, key = files_in(folder)
    names = ",".join(f"IP:{host}" if host.replace(".", "").isdigit() else f"DNS:{host}" for host in hosts)
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    command += ["-days", "30", "-subj", "/CN=kestrel bench", "-addext", f"subjectAltName={names}"]
    folder.mkdir(parents=True, exist_ok=True)
    try:
        subprocess.run([*command, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    except (OSError, subprocess.CalledProcessError) as error:
        raise Unavailable(f"--tls needs the openssl command to make a certificate: {error}") from None


def certify_loopback(folder: Path) -> list[str]:
    """Makes a certificate for 127.0.0.1, which this process and its children then trust. Returns the nodes' flags."""
    certify(folder, ["127.0.0.1"])
    certificate, key = files_in(folder)
    os.environ[CA_VARIABLE] = str(certificate)
    client_context.cache_clear()
    return [f"--tls-cert={certificate}", f"--tls-key={key}", f"--tls-ca={certificate}"]
