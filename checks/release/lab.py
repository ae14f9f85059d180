"""Machines on one host. Each has a network namespace, and each node also an ext4 disk that can lose power."""

import contextlib
import fcntl
import os
import secrets
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

PORT = 7400
CLIENTS = "192.0.2.254"
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def sh(*command, text=None):
    return subprocess.run(command, check=True, capture_output=True, text=True, input=text).stdout


def enter():
    """Starts this program again in namespaces of its own, so that its processes and mounts end with it."""
    if os.getpid() != 2:
        unshare = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*unshare, "sh", "-c", '"$@"; exit $?', "-", sys.executable, *sys.orig_argv[1:]])
    sh("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    bridge = f"link set lo up\nlink add br0 type bridge\naddr add {CLIENTS}/24 dev br0\nlink set br0 up\n"
    sh("ip", "-b", "-", text=bridge)


class Machine:
    def __init__(self, options, name, number):
        folder, images = options.folder, options.images or options.folder
        self.name, self.ip, self.log = name, f"192.0.2.{number}", folder / f"{name}.log"
        self.disk, self.image, self.data = folder / name, images / f"{name}.img", folder / name / "data"
        self.program, self.arguments, self.process = None, [], None
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        while os.readlink(f"/proc/{holder}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.inside = ["nsenter", "-t", str(holder), "-n"]
        sh("ip", "link", "add", name, "type", "veth", "peer", "name", "eth0", "netns", str(holder))
        sh("ip", "link", "set", name, "master", "br0", "up")
        sh(*self.inside, "ip", "-b", "-", text=f"link set lo up\naddr add {self.ip}/24 dev eth0\nlink set eth0 up\n")
        sh(*self.inside, "nft", "add table inet f; add chain inet f i { type filter hook input priority 0; }")

    def drop(self, ip, only=""):
        sh(*self.inside, "nft", f"add rule inet f i ip saddr {ip} {only} drop")

    def heal(self):
        sh(*self.inside, "nft", "flush chain inet f i")

    def start(self):
        with self.log.open("ab") as log:
            command = [*self.inside, self.program, *self.arguments]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def kill(self):
        self.signal(signal.SIGKILL)
        self.process.wait()

    def stop(self):
        self.process.terminate()
        self.process.wait(60)
        self.kill()

    def make_disk(self):
        self.disk.mkdir()
        sh("truncate", "-s", "4G", self.image)
        sh("mkfs.ext4", "-q", "-m", "0", self.image)
        sh("mount", "-o", "loop", self.image, self.disk)

    def cut_power(self):
        """Loses all that was not synced."""
        disk = os.open(self.disk, os.O_RDONLY)
        self.signal(signal.SIGSTOP)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(disk)
        self.signal(signal.SIGKILL)

    def boot(self):
        self.kill()
        while subprocess.run(["umount", self.disk], capture_output=True).returncode:
            time.sleep(0.1)
        for note in Path("/dev/shm").glob("kestrel-progress-*"):
            if note.read_bytes().startswith(bytes(self.data)):
                note.unlink()
        sh("mount", "-o", "loop", self.image, self.disk)
        self.start()


class Lab:
    """Three members of etcd and the nodes, under TLS, as docs/deploy.md sets them up."""

    def __init__(self, options, program):
        folder, nodes, partitions = options.folder, options.nodes, options.partitions
        self.folder, self.ca, self.ticket_key = folder, folder / "ca.pem", secrets.token_hex(32)
        self.etcd = [Machine(options, f"e{i}", 101 + i) for i in range(3)]
        self.nodes = [Machine(options, f"n{i}", 1 + i) for i in range(nodes)]
        self.machines, self.collector = self.etcd + self.nodes, Machine(options, "collector", 201)
        self.logs = []  # Partitions and stripes, from the latest status.
        cert, key, secret = folder / "machine.pem", folder / "machine.key", folder / "secret"
        secret.write_text(secrets.token_hex(32))
        request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 90"
        names = ",".join(f"IP:{machine.ip}" for machine in [*self.machines, self.collector])
        authority = f"-subj /O=CA -addext keyUsage=critical,keyCertSign -keyout {folder}/ca.key -out {self.ca}"
        signed = f"""-subj /O=Kestrel -CA {self.ca} -CAkey {folder}/ca.key -addext basicConstraints=CA:FALSE
            -addext subjectAltName={names} -keyout {key} -out {cert}"""
        for flags in authority, signed:
            sh(*request.split(), *flags.split())
        peers = ",".join(f"{member.name}=https://{member.ip}:2380" for member in self.etcd)
        for member in self.etcd:
            url = f"https://{member.ip}"
            member.program = "etcd"
            member.arguments = f"""--name {member.name} --data-dir /dev/shm/{member.name} --initial-cluster {peers}
                --heartbeat-interval 50 --election-timeout 500 --pre-vote
                --listen-peer-urls {url}:2380 --initial-advertise-peer-urls {url}:2380
                --listen-client-urls {url}:2379 --advertise-client-urls {url}:2379
                --cert-file {cert} --key-file {key} --trusted-ca-file {self.ca} --client-cert-auth
                --peer-cert-file {cert} --peer-key-file {key} --peer-trusted-ca-file {self.ca}""".split()
        members = ",".join(f"https://{member.ip}:2379" for member in self.etcd)
        for node in self.nodes:
            node.make_disk()
            node.program = program
            node.arguments = f"""node --name {node.name} --machine {node.name} --dir {node.data} --host {node.ip}
                --secret-file {secret} --etcd {members} --tls-cert {cert} --tls-key {key} --tls-ca {self.ca}
                --expected-nodes {nodes} --partitions {partitions} --lateness 10s --dedup-window 2m""".split()
        self.token = sh(program, "cluster", "admin-token", secret).strip()
        self.environment = os.environ | {
            "KESTREL_URL": ",".join(f"https://{node.ip}:{PORT}" for node in self.nodes),
            "KESTREL_TOKEN": self.token,
            "KESTREL_CA_FILE": str(self.ca),
        }
        for machine in self.machines:
            machine.start()

    def start_collector(self, program, token):
        collector, folder, settings = self.collector, self.folder, self.environment | {"KESTREL_TOKEN": token}
        (folder / "ticket.keys").write_text(self.ticket_key)
        collector.make_disk()
        collector.program = "env"
        collector.arguments = [f"KESTREL_{name}={settings[f'KESTREL_{name}']}" for name in ("URL", "TOKEN", "CA_FILE")]
        collector.arguments += f"""{program} collect --host {collector.ip} --port {PORT} --workers 2
            --queue-dir {collector.data} --key-file {folder}/ticket.keys
            --tls-cert {folder}/machine.pem --tls-key {folder}/machine.key""".split()
        collector.start()

    def close(self):
        for machine in [*self.machines, self.collector]:
            if machine.process:
                machine.kill()
