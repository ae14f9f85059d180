"""A certificate that the node refused is served by a later relay."""

import contextlib
import ssl

from tests.cluster import wait_until
from tests.gateway.harness import Client
from tests.known_bugs.clusters import children, secure
from tests.known_bugs.expecting import known_bug, require, within
from tests.launch.certificates import issue


@known_bug("a new relay loads the files unchecked")
def test_a_new_relay_keeps_the_certificate_that_the_node_kept(start_cluster, tmp_path):
    cluster = start_cluster("--partitions", "1")
    context = secure(cluster, tmp_path)

    def get(path):
        with contextlib.closing(Client(cluster.port, context)) as client:
            return client.call("GET", path, token=cluster.admin_token)

    def is_refused():
        return any("machine.pem" in each["what"] for each in get("/v1/status").json["problems"])

    def is_presented():
        try:
            get("/readyz")
        except ssl.SSLCertVerificationError:
            return True
        return False

    issue(tmp_path, names="DNS:typo.example")
    wait_until(is_refused, "status to name the certificate")
    relays = children(cluster, 0, "relay")
    assert relays
    for relay in relays:
        relay.kill()
    wait_until(lambda: set(children(cluster, 0, "relay")) - set(relays), "a new relay")
    require(not within(30, is_presented), "clients are shown the unusable certificate")
    wait_until(lambda: get("/readyz").status == 200, "an answer")
