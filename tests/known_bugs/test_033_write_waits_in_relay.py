"""Under TLS, a write without a version that waited in a stalled relay undoes a later one."""

import contextlib
import json
import time

from kestrel.http.preconditions import STALLED_S
from tests.cluster import wait_until
from tests.gateway.harness import Client, request
from tests.known_bugs.clusters import children, paused, secure
from tests.known_bugs.expecting import known_bug, require

RATES = "/v1/advertisers/a1/rates"


@known_bug("a node notices only its own stalls", strict=False)
def test_a_price_that_waited_in_a_relay_does_not_undo_its_correction(start_cluster, tmp_path):
    """It passes if a busy machine stalls the node as well."""
    cluster = start_cluster("--partitions", "1")
    context, token = secure(cluster, tmp_path), cluster.admin_token

    def price(cpc):
        return request("PUT", RATES, token=token, body=json.dumps({"currency": "USD", "cpc": cpc}).encode())

    with (
        contextlib.closing(Client(cluster.port + 20, context)) as stalled,
        contextlib.closing(Client(cluster.port, context)) as sound,
    ):
        wait_until(lambda: stalled.send(price("1.00")).read().status == 200, "the first price")
        with paused(children(cluster, 2, "relay")):
            stalled.send(price("45.00"))
            time.sleep(STALLED_S + 1)
            wait_until(lambda: sound.send(price("0.45")).read().status == 200, "the correction")
        stalled.read()
        cpc = wait_until(lambda: json.loads(sound.send(request("GET", RATES, token=token)).read().body).get("cpc"))
    require(cpc == "0.45", f"the price is {cpc}")
