"""Tells a node's replicas the pace of its loop, and hands over the logs that `Escape` says it should give up."""

from collections.abc import Mapping

from kestrel.cluster.view import ClusterView
from kestrel.control.effort import IDLE, STANDBY, Efforts
from kestrel.control.pulse import Pulse
from kestrel.load.escape import Escape
from kestrel.load.pace import SLOW_LOST, Pace
from kestrel.log.replica import Replica


class Escapes:
    def __init__(self, view: ClusterView, pulse: Pulse, efforts: Efforts) -> None:
        self._view, self._pulse, self._efforts = view, pulse, efforts
        self._of_logs: dict[int, Escape] = {}

    def review(self, replicas: Mapping[int, Replica], now: float, is_leaving: bool = False) -> bool:
        """Returns whether a handover has begun, so that the replicas should be polled."""
        meter, has_begun = self._pulse.meter, False
        is_leaving |= bool((me := self._view.directory.known(self._view.me.name)) and me.draining)
        if self._of_logs.keys() != replicas.keys():
            self._of_logs = {number: self._of_logs.get(number) or Escape() for number in replicas}
        for number, replica in replicas.items():
            replica.pace, escape = meter.recent, self._of_logs[number]
            escape.follow(replica.route.term, replica.route.relieved, now)
            if leader := replica.leader:
                # The coordinator learns seconds later that a machine is slow, and then calls its move off.
                paces = () if is_leaving else ((node, peer.pace) for node, peer in leader.peers.items())
                leader.slow_peers = {node for node, pace in paces if pace and _is_slower(pace, meter.recent)}
                # Saturated machines take turns at losing time, so a log would only go back and forth between them.
                able = (peer for peer in leader.heirs if not (peer.saturated and replica.saturated))
                offers = {peer.node: peer.pace for peer in able if peer.pace}
                cost = (1 - STANDBY) * self._efforts.of_logs.get(number, IDLE).cores
                if heir := escape.heir(meter, offers, cost, self._machine_leads, now):
                    leader.transfer_to(heir, now)
                    self._pulse.gave_up_log(now)
                    has_begun = True
        return has_begun

    def _machine_leads(self, node: str) -> bool:
        machine_of = self._view.machine_of
        return machine_of(node) in {machine_of(route.leader) for route in self._view.open_routes().values()}


def _is_slower(pace: Pace, own: Pace) -> bool:
    """Also in all that it loses, since a node of an earlier release does not state its waits for a core apart."""
    return pace.loses_far_more_than(own) and pace.lost > own.lost + SLOW_LOST
