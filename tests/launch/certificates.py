"""A certificate authority and one certificate for loopback, made as docs/deploy.md says."""

import subprocess
from pathlib import Path


def make_certificates(folder: Path) -> dict[str, str]:
    def request(name: str, *options: str) -> None:
        command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
        command += ["-days", "2", "-keyout", f"{name}.key", "-out", f"{name}.pem", *options]
        subprocess.run(command, cwd=folder, check=True, capture_output=True)

    request("ca", "-subj", "/O=Kestrel CA", "-addext", "keyUsage=critical,keyCertSign")
    request(
        "machine",
        *("-subj", "/O=Kestrel", "-CA", "ca.pem", "-CAkey", "ca.key"),
        *("-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1"),
    )
    return {"cert": str(folder / "machine.pem"), "key": str(folder / "machine.key"), "ca": str(folder / "ca.pem")}
