import contextlib
import json
import os
import re
import shutil
import ssl
import subprocess
import time
import urllib.parse
import urllib.request
from pathlib import Path

import psutil
import pytest

from kestrel.cli import machine
from kestrel.errors import Invalid
from kestrel.node.supervisor import Child
from tests.cluster import KESTREL, Etcd, Ports, event, wait_until
from tests.launch.certificates import issue, make_certificates

EXAMPLE = Path(__file__).parents[2] / "deploy" / "machine.toml"
MONITORING = Path(__file__).parents[2] / "monitoring"


def test_each_run_of_each_node_is_favoured_once_and_a_refusal_is_harmless(monkeypatch):
    written = []

    def refuse(path, text):
        written.append((str(path), text))
        raise PermissionError

    monkeypatch.setattr(Path, "write_text", refuse)
    children, favoured = [Child(f"n{pid}", [], process=object(), pid=pid) for pid in (11, 12)], {}
    children.append(Child("dead", []))
    for _ in range(4):
        machine.favour_one(children, favoured)
    children[0].pid, children[0].started_at = 13, 1.0
    machine.favour_one(children, favoured)
    assert written == [(f"/proc/{pid}/autogroup", "-10") for pid in (11, 12, 13)]


def test_the_example_file_is_valid():
    nodes = machine.node_arguments(machine.load(EXAMPLE), EXAMPLE.parent)
    assert "--port=7410" in nodes[1]


def test_groups_give_each_node_its_roles(tmp_path):
    (tmp_path / "m.toml").write_text(
        'etcd = ["http://127.0.0.1:1"]\nsecret_file = "s"\ndir = "d"\nname = "m"\n'
        'nodes = [{roles = ["store"]}, {count = 2, roles = ["gateway", "history"]}]\n[counting]\nlateness = "5s"'
    )
    nodes = machine.node_arguments(machine.load(tmp_path / "m.toml"), tmp_path)
    assert [arguments[3] for arguments in nodes] == ["--roles=store", *["--roles=gateway,history"] * 2]
    assert {"--name=m-2", f"--dir={tmp_path}/d/m-2", "--lateness=5s"} <= set(nodes[2])


@pytest.mark.parametrize(("line", "cause"), [("prot = 1", "prot"), ("nodes = 0", "nodes"), ("x = [", "Invalid")])
def test_a_mistake_in_the_file_is_named(tmp_path, line, cause):
    (tmp_path / "m.toml").write_text(f'etcd = []\nsecret_file = "s"\ndir = "d"\n{line}')
    with pytest.raises(Invalid, match=cause):
        machine.load(tmp_path / "m.toml")


def test_the_file_is_utf_8_in_any_locale(tmp_path):
    (tmp_path / "s").write_text("0123456789abcdef" * 4)
    text = '# Zürich\netcd = ["http://127.0.0.1:1"]\nsecret_file = "s"\ndir = "d"\nname = "m"\nnodes = 1'
    (tmp_path / "m.toml").write_text(text, "utf-8-sig")
    ascii_only = os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    assert b"--name=m-0" in subprocess.check_output(
        [*KESTREL, "machine", tmp_path / "m.toml", "--check"], env=ascii_only
    )


@pytest.mark.parametrize(
    ("lines", "complaint"),
    [
        ('host = "0.0.0.0"', "plaintext = true"),
        ('host = "::"', "plaintext = true"),
        ('host = ""', "plaintext = true"),
        ('host = "192.0.2.1"', "plaintext = true"),
        ('host = "0.0.0.0"\nplaintext = true', ""),
        ('host = "localhost"', ""),
        ('host = "127.0.0.2"', ""),
    ],
)
def test_listening_beyond_loopback_without_tls_takes_a_setting(tmp_path, lines, complaint):
    (tmp_path / "s").write_text("0123456789abcdef")
    text = f'etcd = ["http://127.0.0.1:1"]\nsecret_file = "s"\ndir = "d"\nname = "m"\nnodes = 1\n{lines}'
    (tmp_path / "m.toml").write_text(text)
    result = subprocess.run([*KESTREL, "machine", tmp_path / "m.toml", "--check"], capture_output=True, text=True)
    assert result.returncode == bool(complaint) and complaint in result.stderr


def check(folder, lines):
    (folder / "s").write_text("0123456789abcdef")
    (folder / "m.toml").write_text(f'etcd = ["http://127.0.0.1:1"]\nsecret_file = "s"\ndir = "d"\n{lines}')
    return subprocess.run([*KESTREL, "machine", folder / "m.toml", "--check"], capture_output=True, text=True)


def test_a_machine_leaves_no_nodes_folder_unstarted(tmp_path):
    last = f"m-{os.cpu_count()}"
    (tmp_path / "d" / last).mkdir(parents=True)
    (tmp_path / "d" / last / "identity").touch()
    assert f"--name={last} " in check(tmp_path, 'name = "m"').stdout
    for lines in 'name = "m"\nnodes = 1', 'name = "renamed"':
        assert f"holds the data of {last}" in check(tmp_path, lines).stderr


def test_an_address_that_peers_could_not_use_is_refused(tmp_path):
    tls = "\n[tls]\n" + "\n".join(f'{key} = "{path}"' for key, path in make_certificates(tmp_path).items())
    assert not check(tmp_path, 'nodes = 1\nhost = "[::]"\nadvertise = "127.0.0.1"' + tls).stderr
    assert "not valid for 127.0.0.2" in check(tmp_path, 'host = "127.0.0.2"' + tls).stderr
    assert "--advertise must be" in check(tmp_path, 'advertise = "0.0.0.0"' + tls).stderr


@contextlib.contextmanager
def prometheus(folder, port, ca):
    """With the shipped files, edited as the comment in them says. Yields a way to query it."""
    shutil.copytree(MONITORING, folder)
    text = re.sub(r"(?m)^( +)# (?=tls_config)", r"\1", (folder / "prometheus.yml").read_text())
    text = text.replace("/etc/kestrel/ca.pem", ca)
    (folder / "kestrel-targets.json").write_text("[]")
    (folder / "prometheus.yml").write_text(text.replace("10s", "2s"))

    def query(expression):
        address = f"http://127.0.0.1:{port}/api/v1/query?query={urllib.parse.quote(expression)}"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(address, timeout=30) as answer:
            return [float(each["value"][1]) for each in json.load(answer)["data"]["result"]]

    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=warn"]
    with subprocess.Popen([*command, f"--web.listen-address=127.0.0.1:{port}"], cwd=folder) as process:
        try:
            yield query
        finally:
            process.kill()


def test_three_machines_with_etcd_and_tls(tmp_path):
    tls = make_certificates(tmp_path)
    (tmp_path / "secret").write_text("0123456789abcdef" * 4 + "\n")
    flags = ["--cert-file", tls["cert"], "--key-file", tls["key"], "--trusted-ca-file", tls["ca"], "--client-cert-auth"]
    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(Etcd(tmp_path / "etcd", 1, flags, "https"))
        ports = Ports(61)
        stack.callback(ports.release)

        def kestrel(*arguments, **options):
            result = subprocess.run([*KESTREL, *arguments], env=env, capture_output=True, text=True, **options)
            assert result.returncode == 0, result.stderr
            return result.stdout

        env = {**os.environ, "KESTREL_URL": f"https://127.0.0.1:{ports.first + 10}", "KESTREL_CA_FILE": tls["ca"]}
        env["KESTREL_TOKEN"] = kestrel("cluster", "admin-token", tmp_path / "secret").strip()
        command = [*KESTREL, "cluster", "wait", "--timeout", "3m"]
        waiting = subprocess.Popen(command, env=env | {"PYTHONUNBUFFERED": "1"}, stdout=subprocess.PIPE, text=True)
        stack.enter_context(waiting)
        stack.callback(waiting.kill)
        assert "can't connect" in waiting.stdout.readline(), "it begins before any node runs"
        machines = []
        for index, name in enumerate("abc"):
            (tmp_path / f"{name}.toml").write_text(
                f'etcd = ["{etcd.location}"]\nsecret_file = "secret"\ndir = "{name}"\n'
                f"port = {ports.first + 20 * index}\n"
                'nodes = [{roles = ["store", "history"]}, {roles = ["gateway"]}]\nexpected_nodes = 6\n'
                '[tls]\ncert = "machine.pem"\nkey = "machine.key"\nca = "ca.pem"\n[counting]\npartitions = 2'
            )
            process = subprocess.Popen([*KESTREL, "machine", tmp_path / f"{name}.toml", "--name", name])
            stack.callback(process.wait, 30)
            stack.callback(process.terminate)
            machines.append(process)
        query = stack.enter_context(prometheus(tmp_path / "prometheus", ports.first + 60, tls["ca"]))
        said = waiting.communicate()[0]
        assert waiting.returncode == 0, said
        kestrel("cluster", "targets", "-o", tmp_path / "prometheus" / "kestrel-targets.json")
        wait_until(lambda: query('up{job="kestrel"}') == [1] * 6, "Prometheus to scrape every node")

        def served():
            return {ssl.get_server_certificate(("127.0.0.1", ports.first + port)) for port in (0, 1, 10, 11, 50, 51)}

        before, pem = served(), Path(tls["cert"])
        pem.write_text(pem.read_text()[:300])
        wait_until(lambda: "keeps what it last loaded" in kestrel("status"), "the cut file to be reported")
        assert served() == before
        issue(tmp_path, days=1)
        wait_until(lambda: served() == {pem.read_text()}, "the new certificate to be served")
        ending = f"kestrel_certificate_expiry_timestamp_seconds < {time.time() + 100_000}"
        wait_until(lambda: len(query(ending)) == 6, "the metric to follow")
        wait_until(lambda: query('ALERTS{alertname="KestrelCertificateExpiring"}'), "the alert")
        wait_until(lambda: "tls:" not in kestrel("status"), "the report to end")
        (tmp_path / "events.ndjson").write_text(json.dumps(event("e1")))
        kestrel("send", tmp_path / "events.ndjson")
        supervisor = psutil.Process(machines[1].pid)
        victim = supervisor.children()[0]
        victim.kill()
        wait_until(lambda: len(set(supervisor.children()) - {victim}) == 2, "the node to be started again")
        kestrel("cluster", "wait", "--timeout", "1m")
        assert "c1" in kestrel("counts", "a1")
