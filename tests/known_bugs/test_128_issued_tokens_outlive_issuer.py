"""What a leaked admin token issued outlives its revocation."""

from tests.known_bugs.clusters import QUICK
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import ok


@known_bug("revoking a token only lists what it issued")
def test_revoking_an_admin_token_ends_those_that_it_issued(start_cluster):
    cluster = start_cluster(*QUICK)
    leaked = cluster.post("/v1/tokens", {"kind": "admin"}).json()
    issued = cluster.post("/v1/tokens", {"kind": "admin"}, token=leaked["token"]).json()
    ok(cluster.request("DELETE", f"/v1/tokens/{leaked['id']}"))
    require(within(4, lambda: cluster.get("/v1/token", token=issued["token"]).status == 401), "its offspring works")
