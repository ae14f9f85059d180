"""Count impressions and clicks from browsers, by tracking links that your ad server signs.

Each event is synced to a queue on disk before its request is answered, so the cluster may be down meanwhile.
Ctrl-C or SIGTERM stops it. SIGHUP reads the keys and the certificate again.

examples:
  kestrel collect --port 7480 --queue-dir queue --key-file ticket.keys --dir data
  kestrel collect --host 0.0.0.0 --port 443 --tls-cert t.pem --tls-key t.key --queue-dir queue --key-file ticket.keys
"""

import argparse
import ipaddress
import os
from contextlib import suppress
from functools import partial
from pathlib import Path

from kestrel.cli import options
from kestrel.cli.output import say
from kestrel.collect.hits import Network
from kestrel.collect.supervisor import Supervisor
from kestrel.collect.worker import Config
from kestrel.errors import Invalid, Unreachable
from kestrel.hosts import host_of, is_loopback
from kestrel.limits import MIB
from kestrel.logs import start_logging
from kestrel.resources import cores

MOST_DEFAULT_WORKERS = 4


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser, json=False)
    add = parser.add_argument
    add("--port", type=options.positive, required=True, help="for browsers")
    add("--queue-dir", type=Path, required=True, metavar="DIR", help="where events wait; keep it across restarts")
    add("--key-file", type=Path, required=True, metavar="FILE", help="the keys that sign tickets, one on each line")
    add("--host", default="127.0.0.1", help="the address to listen on (default: 127.0.0.1)")
    add("--queue-bytes", type=options.positive, default=1024 * MIB, metavar="N", help="in all (default: 1 GiB)")
    add("--workers", type=options.positive, metavar="N", help="processes (default: one for each core, up to 4)")
    # Behind a proxy, this gives events the visitor's address and not the proxy's. It is off because any client can
    # write that header, so name only proxies that you run. See `journal/tracking-links.md`.
    add(
        "--trust-proxy",
        type=_networks,
        action="extend",
        default=[],
        metavar="NETWORKS",
        help="proxies whose X-Forwarded-For is believed, such as 10.0.0.0/8, with commas between several",
    )
    add("--tls-cert", metavar="FILE", help="the certificate that browsers are shown, with its chain, as PEM")
    add("--tls-key", metavar="FILE", help="its private key, as PEM")
    add("--tls-ca", metavar="FILE", help="the authority that signed the gateways, if KESTREL_CA_FILE is not set")
    # It saves the handshakes, but shows tickets to the network, so it is off. See `journal/tracking-links.md`.
    add("--plaintext", action="store_true", help="listen beyond loopback without TLS, as behind a proxy that has it")


def run(args: argparse.Namespace) -> int:
    host = host_of(args.host, "--host")
    certificate = _certificate(args, host)
    if args.tls_ca:
        os.environ.setdefault("KESTREL_CA_FILE", args.tls_ca)
    with suppress(Unreachable):  # Only a cluster that is down is waited for.
        options.access(args)
    workers = args.workers or min(cores(), MOST_DEFAULT_WORKERS)
    find_cluster = partial(options.access, args)
    config = Config(
        args.key_file, args.queue_dir, args.queue_bytes, workers, args.trust_proxy, certificate, find_cluster
    )
    start_logging("collect", "INFO")
    where = f"{'https' if certificate else 'http'}://{f'[{host}]' if ':' in host else host or '[::]'}:{args.port}"
    Supervisor(config, host, args.port).run(lambda: say(f"Collecting at {where}/t/TYPE/TICKET"))
    return 0


def _networks(text: str) -> list[Network]:
    try:
        return [ipaddress.ip_network(each.strip(), strict=False) for each in text.split(",")]
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from None


def _certificate(args: argparse.Namespace, host: str) -> tuple[str, str] | None:
    if not (args.tls_cert or args.tls_key):
        if not (args.plaintext or is_loopback(host)):
            raise Invalid(
                f"listening on {host or 'every address'} without TLS would show tickets to the network, and secure "
                "pages can't load such links. Give --tls-cert and --tls-key, or --plaintext behind a proxy that has TLS"
            )
        return None
    if args.plaintext:
        raise Invalid("both TLS and plaintext are set; give one of them")
    if not (args.tls_cert and args.tls_key):
        raise Invalid("TLS needs both --tls-cert and --tls-key")
    return args.tls_cert, args.tls_key
