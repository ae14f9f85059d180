"""A wheel, an sdist and a git URL each install outside the checkout, and count there. This needs a package index."""

import contextlib
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
import venv
from pathlib import Path

import pytest

from tests.cluster import Ports, wait_until

ROOT = Path(__file__).parents[2]
STATIC = ROOT / "src" / "kestrel" / "dashboard" / "static"
# The caller's own git or Python settings must not lead back to the checkout.
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith(("GIT_", "PYTHON", "KESTREL_"))}


def run(*command, **options):
    done = subprocess.run(list(map(str, command)), env=ENVIRONMENT, capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.fixture(scope="module")
def repository(tmp_path_factory):
    """A new repository of the files as they are now, since they may be uncommitted or may lie in none."""
    folder = tmp_path_factory.mktemp("repository")
    for name in "pyproject.toml", "setup.py", "MANIFEST.in", "README.md", "CHANGELOG.md":
        shutil.copy(ROOT / name, folder)
    shutil.copytree(ROOT / "src", folder / "src", ignore=shutil.ignore_patterns("*.so", "__pycache__", "*.egg-info"))
    git = ["git", "-C", folder, "-c", "user.name=Test", "-c", "user.email=test@example.invalid"]
    run(*git, "init")
    run(*git, "add", ".")
    run(*git, "-c", "commit.gpgsign=false", "commit", "--message", "Package")
    return folder


@pytest.fixture(scope="module")
def sources(repository, tmp_path_factory):
    """As in a release, the wheel is built from the sdist."""
    dist = tmp_path_factory.mktemp("dist")
    run(sys.executable, "-m", "build", "--outdir", dist, repository)
    return {"wheel": next(dist.glob("*.whl")), "sdist": next(dist.glob("*.tar.gz")), "git": f"git+file://{repository}"}


@contextlib.contextmanager
def cluster(kestrel, folder):
    with contextlib.ExitStack() as cleanup:
        ports = Ports(30)
        cleanup.callback(ports.release)
        command = [kestrel, "up", "--dir", "data", "--port", str(ports.first), "--partitions", "1"]
        up = cleanup.enter_context(subprocess.Popen(command, cwd=folder, env=ENVIRONMENT))
        cleanup.callback(up.terminate)
        wait_until(lambda: (folder / "data" / "cluster.json").exists() or up.poll() is not None, "the cluster", 120)
        yield f"http://127.0.0.1:{ports.first}"


@pytest.mark.parametrize("kind", ["wheel", "sdist", "git"])
def test_an_installed_copy_counts_bills_and_serves_the_dashboard(kind, sources, tmp_path):
    venv.create(tmp_path / "venv")
    python, kestrel = tmp_path / "venv/bin/python", tmp_path / "venv/bin/kestrel"
    pins = ["--constraint", ROOT / "requirements-dev.txt"]
    run(sys.executable, "-m", "pip", "--python", python, "install", "--no-compile", *pins, sources[kind])
    assert run(python, "-c", "import kestrel; print(kestrel.__file__)", cwd=tmp_path).startswith(str(tmp_path))

    def command(*arguments, **options):
        return run(kestrel, *arguments, "--dir", "data", cwd=tmp_path, **options)

    with cluster(kestrel, tmp_path) as url:
        now = time.time_ns() // 1_000_000
        rows = f"id,type,advertiser,campaign,time\ne1,click,a1,c1,{now}\ne2,click,a1,c1,{now - 7_200_000}\n"
        command("import", "-", input=rows)
        assert re.findall(r"c1 +0 +1 +0 +0 +(\w+)", command("counts", "a1", "--from", "3h")) == ["exact", "provisional"]
        assert command("audit", "--from", "3h").startswith("OK: 1 row")
        command("invoice", "rates", "a1", "--currency", "EUR", "--tz", "Europe/Paris", "--cpc", "0.40")
        assert re.search(r"total +0\.40", command("invoice", "issue", "a1", "--from", "3h", "--to", "1h"))

        fetch = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
        served = [file for file in STATIC.glob("*/*") if file.suffix in (".js", ".css", ".svg")]
        assert served
        for path in "", "admin", "openapi.json", *(f"static/{file.relative_to(STATIC)}" for file in served):
            with fetch(f"{url}/{path}") as answer:
                assert answer.read()
    shutil.rmtree(tmp_path / "venv")
