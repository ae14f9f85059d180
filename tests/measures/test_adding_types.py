from tests.cluster import event


def test_adding_a_type_succeeds_only_once_no_gateway_would_reject_it(start_cluster):
    cluster, command = start_cluster(), ("cluster", "set", "--add-type", "conversion")
    spare = cluster.add_node("--roles", "gateway")
    cluster.wait_healthy()
    cluster.pause(spare)
    url, cluster.gateways[spare] = cluster.gateways[spare], cluster.gateways[0]
    failed = cluster.cli(*command)
    assert failed.returncode and "n3 did not answer" in failed.stderr
    cluster.kill(spare)
    assert cluster.cli(*command).returncode == 0
    cluster.gateways[spare] = url
    cluster.restart(spare)
    cluster.wait_healthy()
    assert cluster.send([event("e1", type="conversion")], node=spare).status == 200
