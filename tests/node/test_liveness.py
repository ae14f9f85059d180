from tests.cluster import event, wait_until


def test_a_node_is_live_while_etcd_is_down_and_while_it_waits_for_etcd_to_start(start_cluster, etcd):
    cluster = start_cluster("--etcd", ",".join(etcd.urls))
    etcd.kill(0, 1, 2)
    cluster.kill(1, 2)
    cluster.restart(1)
    for node in 0, 1:
        wait_until(lambda node=node: cluster.get("/livez", node=node, token="").json() == {"live": True})
    refused = cluster.send([event("e1")], node=1)
    assert (refused.status, refused.headers["Content-Type"]) == (503, "application/problem+json")
    assert cluster.get("/readyz", node=1).status == cluster.get("/healthz", node=1).status == 503
    etcd.start(0, 1, 2)
    cluster.restart(2)
    cluster.wait_healthy()
    assert cluster.send([event("e1")], node=1).status == 200
