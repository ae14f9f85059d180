"""Bug 2003: streams of the whole network that show a window with the same `versions` show the same counts."""

import itertools
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from threading import Event

from kestrel.times import format_minute
from tests.cluster import Cluster, event, wait_until
from tests.network.model import Json
from tests.network.test_answers import ALL, Stream
from tests.serving.reading import MINUTE, this_minute

SENDERS, STREAMS, ADVERTISERS, UPDATES = 9, 9, 40, 8


def total_of(window: Json) -> int:
    return int(sum(each["clicks"] for each in (window["other"], *window["advertisers"].values())))


def test_one_list_of_versions_has_one_total(start_cluster: Callable[..., Cluster]) -> None:
    """Each stream has its own pair of gateway and `top`, so they read the partitions at different moments."""
    cluster, minute = start_cluster("--partitions", "4", "--lateness", "30m"), this_minute()
    shown: list[list[tuple[tuple[int, ...], int]]] = [[] for _ in range(STREAMS)]
    enough, finished = Event(), Event()

    def send(sender: int) -> int:
        for number in itertools.count():
            if enough.is_set():
                break
            click = event(f"{sender}-{number}", f"a{(sender + 7 * number) % ADVERTISERS}", type="click", time=minute)
            wait_until(lambda click=click: cluster.send([click], node=sender % 3).status == 200, "a click to be saved")
        return number

    def follow(reader: int) -> None:
        own = shown[reader]
        with closing(Stream(cluster, reader % 3, **ALL, top=reader // 3, **{"from": minute})) as stream:
            while not finished.is_set():
                stream.next()
                window = stream.windows.get(format_minute(minute // MINUTE))
                if window and (seen := (tuple(window["versions"]), total_of(window))) not in own:
                    own.append(seen)

    with ThreadPoolExecutor(SENDERS + STREAMS) as pool:
        readers = [pool.submit(follow, reader) for reader in range(STREAMS)]
        senders = [pool.submit(send, sender) for sender in range(SENDERS)]
        try:
            wait_until(lambda: all(len(own) >= UPDATES for own in shown), "every stream to show updates", 90)
            enough.set()
            sent = sum(each.result() for each in senders)
            wait_until(lambda: all(own[-1][1] == sent for own in shown), "every stream to show all clicks", 90)
        finally:
            enough.set()
            finished.set()
            for each in readers:
                each.result()

    totals = defaultdict(set)
    for versions, total in itertools.chain(*shown):
        totals[versions].add(total)
    assert not {versions: own for versions, own in totals.items() if len(own) > 1}
