"""An S3 server on loopback for tests, behind a proxy that can misbehave.

It is moto, or the MinIO program that KESTREL_TEST_MINIO names.
"""

import contextlib
import enum
import http.client
import os
import secrets
import shutil
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config

from tests.cluster import Ports, wait_until

KEY, SECRET, REGION = "kestrel-test", "kestrel-test-secret", "us-east-1"
_QUICK = Path(__file__).parent / "bucket" / "quick"


class Fault(enum.Enum):
    NONE = enum.auto()
    DOWN = enum.auto()
    """Hangs up without an answer."""
    PAUSED = enum.auto()
    THROTTLING = enum.auto()
    CUTTING = enum.auto()
    """Hangs up halfway through each answer's body."""
    GARBLING = enum.auto()
    """Changes a byte in the middle of what each read returns."""
    PLAIN_404 = enum.auto()
    """A proxy that has no route to the store."""
    MAINTENANCE_PAGE = enum.auto()
    """A proxy that answers everything with a page of its own, and status 200."""
    NO_BULK_DELETE = enum.auto()
    OBJECT_LOCK = enum.auto()
    """Takes no upload without a checksum."""
    DISABLED_KEY = enum.auto()
    """Lists its archives, and returns none."""
    STALE_LIST = enum.auto()
    """Lists its objects, and says of each that there is no such key."""
    QUOTA = enum.auto()


def environment(endpoint: str) -> dict[str, str]:
    """Leaves a client no cause to look anywhere else, for an address or for keys. Nodes then obey KESTREL_SETTLE."""
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ACCESS_KEY_ID": KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_REGION": REGION,
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_METADATA_ENDPOINT": endpoint,
        "NO_PROXY": "127.0.0.1",
        "PYTHONPATH": os.pathsep.join(filter(None, [str(_QUICK), os.environ.get("PYTHONPATH")])),
    }


class Server:
    def __init__(self, folder: Path) -> None:
        self._folder, self._ports = folder, Ports(1)
        self.port = self._ports.first
        self.endpoint = f"http://127.0.0.1:{self.port}"

    def __enter__(self) -> "Server":
        self._folder.mkdir(parents=True, exist_ok=True)
        command = [sys.executable, "-m", "moto.server", "-H", "127.0.0.1", "-p", str(self.port)]
        if minio := os.environ.get("KESTREL_TEST_MINIO"):
            command = [minio, "server", "--address", f"127.0.0.1:{self.port}", str(self._folder / "data")]
            command += ["--certs-dir", str(self._folder / "certs")]
        own = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
        with (self._folder / "log").open("ab") as log:
            env = os.environ | environment(self.endpoint) | own
            self._process = subprocess.Popen(command, stdout=log, stderr=log, env=env)
        config = Config(proxies={}, retries={"max_attempts": 0}, defaults_mode="legacy")
        keys = {"aws_access_key_id": KEY, "aws_secret_access_key": SECRET}
        self.client = boto3.client("s3", REGION, endpoint_url=self.endpoint, config=config, **keys)
        try:
            wait_until(self._answers, "the S3 server to start")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()
        self._process.wait()
        self._ports.release()
        shutil.rmtree(self._folder)

    def _answers(self) -> bool:
        with contextlib.suppress(Exception):
            return bool(self.client.list_buckets())
        return False


class S3:
    """A new bucket. The methods go straight to the server, and `endpoint` through the proxy."""

    def __init__(self, server: Server, tls: ssl.SSLContext | None = None) -> None:
        self.server, self.name = server, f"test-{secrets.token_hex(6)}"
        self.url = f"s3://{self.name}/history"
        self.fault = Fault.NONE
        self.delay_s = 0.0
        self.requests: Counter[str] = Counter()
        self.bytes_read = 0
        server.client.create_bucket(Bucket=self.name)
        self._proxy = ThreadingHTTPServer(("127.0.0.1", 0), type("Handler", (_Forward,), {"s3": self}), False)
        self._proxy.request_queue_size = 256
        self._proxy.handle_error = lambda *_: None
        self._proxy.server_bind()
        self._proxy.server_activate()
        if tls:
            self._proxy.socket = tls.wrap_socket(self._proxy.socket, server_side=True)
        self.endpoint = f"{'https' if tls else 'http'}://127.0.0.1:{self._proxy.server_port}"
        threading.Thread(target=self._proxy.serve_forever, args=(0.05,), daemon=True).start()

    def close(self) -> None:
        self.fault = Fault.DOWN
        self._proxy.shutdown()
        self._proxy.server_close()

    def sizes(self, prefix: str = "") -> dict[str, int]:
        pages = self.server.client.get_paginator("list_objects_v2").paginate(Bucket=self.name, Prefix=prefix)
        return {each["Key"]: each["Size"] for page in pages for each in page.get("Contents", ())}

    def get(self, key: str) -> bytes:
        return bytes(self.server.client.get_object(Bucket=self.name, Key=key)["Body"].read())

    def put(self, key: str, content: bytes) -> None:
        self.server.client.put_object(Bucket=self.name, Key=key, Body=content)

    def delete(self, key: str) -> None:
        self.server.client.delete_object(Bucket=self.name, Key=key)


class _Forward(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    s3: S3

    def forward(self) -> None:
        sent, s3 = self.rfile.read(int(self.headers.get("Content-Length", 0))), self.s3
        while s3.fault is Fault.PAUSED:
            time.sleep(0.05)
        time.sleep(s3.delay_s)
        s3.requests[self.command] += 1
        fault = s3.fault
        self.close_connection = fault in (Fault.DOWN, Fault.CUTTING)
        if fault is Fault.DOWN:
            return
        if own := self._own_answer(fault):
            (status, body), headers = own, []
        else:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", s3.server.port, timeout=60)) as connection:
                connection.request(self.command, self.path, sent, dict(self.headers))
                response = connection.getresponse()
                status, headers, body = response.status, response.getheaders(), response.read()
        self.send_response_only(status)
        dropped = ("connection", "transfer-encoding", *(() if self.command == "HEAD" else ("content-length",)))
        for name, value in headers:
            if name.lower() not in dropped:
                self.send_header(name, value)
        if self.command != "HEAD":
            self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        half = len(body) // 2
        if fault is Fault.GARBLING and body and self.command == "GET" and "?" not in self.path:
            body = body[:half] + bytes([body[half] ^ 1]) + body[half + 1 :]
        s3.bytes_read += len(body)
        self.wfile.write(b"" if self.command == "HEAD" else body[:half] if fault is Fault.CUTTING else body)

    def _own_answer(self, fault: Fault) -> tuple[int, bytes] | None:
        error = b"<Error><Code>%b</Code><Message>%b</Message></Error>"
        summed = any(name.lower().startswith(("content-md5", "x-amz-checksum-")) for name in self.headers)
        match fault:
            case Fault.THROTTLING:
                return 503, error % (b"SlowDown", b"Please reduce your request rate.")
            case Fault.DISABLED_KEY if self.command == "GET" and self.path.endswith(".parquet"):
                return 400, error % (b"KMS.DisabledException", b"The key is disabled.")
            case Fault.STALE_LIST if self.command == "GET" and self.path.endswith((".parquet", ".index")):
                return 404, error % (b"NoSuchKey", b"The specified key does not exist.")
            case Fault.QUOTA if self.command == "PUT":
                return 403, error % (b"QuotaExceeded", b"The bucket is full.")
            case Fault.PLAIN_404:
                return 404, b"no route to a backend"
            case Fault.MAINTENANCE_PAGE:
                return 200, b"<html><body>Back soon</body></html>"
            case Fault.NO_BULK_DELETE if self.command == "POST" and "?delete" in self.path:
                return 501, error % (b"NotImplemented", b"Delete objects one by one.")
            case Fault.OBJECT_LOCK if self.command == "PUT" and not summed:
                return 400, error % (b"InvalidRequest", b"Object Lock needs a checksum.")
        return None

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

    def log_message(self, *_: Any) -> None:
        pass
