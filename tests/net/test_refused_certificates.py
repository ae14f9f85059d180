"""A certificate that the node refused is used by none of its later processes."""

import contextlib
import shutil

import pytest

from tests.cluster import wait_until
from tests.gateway.harness import Client
from tests.known_bugs.clusters import children, secure
from tests.launch.certificates import issue, make_certificates
from tests.serving.reading import MINUTE, this_minute


@pytest.mark.parametrize("mistake", ["name", "authority"])
def test_a_new_process_keeps_the_certificate_that_the_node_kept(start_cluster, tmp_path, mistake):
    cluster = start_cluster("--partitions", "1")
    context = secure(cluster, tmp_path)

    def get(path):
        with contextlib.closing(Client(cluster.port, context)) as client:
            return client.call("GET", path, token=cluster.admin_token)

    def is_refused():
        return any("machine.pem" in each["what"] for each in get("/v1/status").json["problems"])

    if mistake == "name":
        issue(tmp_path, names="DNS:typo.example")
    else:
        (other := tmp_path / "other").mkdir()
        shutil.copy(make_certificates(other)["ca"], tmp_path)
    wait_until(is_refused, "status to name the certificate")
    old = children(cluster, 0, "serving")
    assert old
    for process in old:
        process.kill()
    new, *_ = wait_until(lambda: set(children(cluster, 0, "serving")) - set(old), "a new process")

    def is_served_by_it():
        """Until it is ready, the node stands in."""
        with contextlib.closing(Client(cluster.port, context)) as client:
            path = f"/v1/counts?advertiser=a1&from={this_minute()}&to={this_minute() + MINUTE}"
            status = client.call("GET", path, token=cluster.admin_token).status
            return status == 200 and any(each.status == "ESTABLISHED" for each in new.net_connections("tcp"))

    wait_until(is_served_by_it, "an answer from the new process")
