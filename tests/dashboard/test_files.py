"""How the pages and their files are served."""

import hashlib

import pytest

from kestrel.dashboard.bundle import bundle
from kestrel.dashboard.pages import STATIC


def test_a_page_may_reach_only_the_clusters_gateways(shared_cluster):
    for path in "/", "/admin":
        reply = shared_cluster.get(path, node=0, token="")
        rules = (rule.split() for rule in reply.headers["Content-Security-Policy"].split(";"))
        policy = {name: set(sources) for name, *sources in rules}
        assert policy["connect-src"] == {"'self'", *shared_cluster.gateways[1:]}
        assert policy["default-src"] == {"'none'"}
        assert policy["script-src"] == policy["style-src"] == {"'self'"}
        assert reply.headers["Referrer-Policy"] == "no-referrer"


def test_a_browser_behind_a_proxy_is_not_told_the_gateways_addresses(shared_cluster):
    reply = shared_cluster.get("/", token="", headers={"Host": "counts.example"})
    assert reply.status == 200
    assert "127.0.0.1" not in reply.body.decode() + str(reply.headers)


def test_files_are_revalidated_and_only_the_dashboards_are_served(shared_cluster):
    first = shared_cluster.get("/static/shared/api.js", token="")
    assert first.body == (STATIC / "shared" / "api.js").read_bytes()
    again = shared_cluster.get("/static/shared/api.js", token="", headers={"If-None-Match": first.headers["ETag"]})
    assert (again.status, again.body) == (304, b"")
    for path in "shared/absent.js", "../pages.py", "shared/..%2F..%2Fpages.py":
        assert shared_cluster.get(f"/static/{path}", token="").status == 404


@pytest.mark.parametrize("line", ['import { a as b } from "./a.js";', "export let a = 1;", "export default 1;"])
def test_a_module_that_the_bundle_would_misread_is_refused(tmp_path, line):
    (entry := tmp_path / "main.js").write_text(line + "\n")
    with pytest.raises(ValueError, match="can't be bundled"):
        bundle(entry)


def test_the_chart_library_is_as_it_was_released():
    _, *lines = (STATIC / "vendor" / "SHA256SUMS").read_text().splitlines()
    found = {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in STATIC.glob("vendor/uPlot*")}
    assert found == {name: digest for digest, name in map(str.split, lines)}
