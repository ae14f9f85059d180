"""A slow but steady reader is dropped as stalled."""

import contextlib
import http.client
import time

from tests.backup.story import HOUR
from tests.cluster import event
from tests.known_bugs.expecting import Broken, known_bug
from tests.serving.reading import MINUTE, save, this_minute


@known_bug("progress inside the socket's buffer goes unseen", strict=False)
def test_a_steady_reader_gets_its_whole_answer(start_cluster):
    cluster, now = start_cluster("--partitions", "1", "--lateness", "2h"), this_minute()
    for back in range(1, 61):
        save(cluster, [event(f"{back}-{n}", campaign=f"{n:0120}", time=now - back * MINUTE) for n in range(1000)])
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", cluster.port, timeout=60)) as connection:
        headers = {"Authorization": f"Bearer {cluster.admin_token}"}
        connection.request("GET", f"/v1/counts?advertiser=a1&from={now - HOUR}&to={now}", headers=headers)
        response = connection.getresponse()
        assert response.status == 200
        try:
            for _ in range(200):
                response.read1(4096)
                time.sleep(0.1)
            response.read()
        except (ConnectionError, http.client.IncompleteRead) as error:
            raise Broken(f"a reader of 40 KiB/s got {error!r}") from None
