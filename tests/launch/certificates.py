"""A certificate authority and one certificate for loopback, made as docs/deploy.md says."""

import subprocess
from datetime import timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization


def make_certificates(folder: Path) -> dict[str, str]:
    request(folder, "ca", 2, "-subj", "/O=Kestrel CA", "-addext", "keyUsage=critical,keyCertSign")
    issue(folder)
    return {"cert": str(folder / "machine.pem"), "key": str(folder / "machine.key"), "ca": str(folder / "ca.pem")}


def issue(folder: Path, days: int = 2, names: str = "IP:127.0.0.1", usage: str = "") -> None:
    """Replaces the machine's certificate and key."""
    signed = "-subj", "/O=Kestrel", "-CA", "ca.pem", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE"
    limited = ("-addext", f"extendedKeyUsage={usage}") if usage else ()
    request(folder, "machine", days, *signed, *limited, "-addext", f"subjectAltName={names}")


def issue_at(folder: Path, days_from_now: int) -> None:
    """OpenSSL's command can't choose when a certificate begins, so it is signed again with other dates."""
    issue(folder)
    path, shift = folder / "machine.pem", timedelta(days_from_now)
    old = x509.load_pem_x509_certificate(path.read_bytes())
    dates = old.not_valid_before_utc + shift, old.not_valid_after_utc + shift
    new = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), old.serial_number)
    new = new.not_valid_before(dates[0]).not_valid_after(dates[1])
    for extension in old.extensions:
        new = new.add_extension(extension.value, extension.critical)
    key = serialization.load_pem_private_key((folder / "ca.key").read_bytes(), None)
    path.write_bytes(new.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))


def request(folder: Path, name: str, days: int, *options: str) -> None:
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    command += ["-days", str(days), "-keyout", f"{name}.key", "-out", f"{name}.pem", *options]
    subprocess.run(command, cwd=folder, check=True, capture_output=True)
