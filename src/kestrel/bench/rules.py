"""The benchmark's rule sets, judged on the generator's integers so that no counting code is shared with the cluster."""

from dataclasses import dataclass
from functools import cached_property
from ipaddress import IPv4Network
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kestrel.bench.events import PUBLISHERS, SERVERS, USER_AGENTS, Events

_HOST_BITS = 12
"""No blocked network is smaller than this, so a table of the remaining bits judges an address."""


@dataclass(frozen=True)
class RuleSet:
    publishers: tuple[int, ...] = ()
    servers: tuple[int, ...] = ()
    networks: tuple[IPv4Network, ...] = ()
    agents: tuple[str, ...] = ()
    click_cap: int | None = None

    def document(self) -> dict[str, Any]:
        """The `rules` of `POST /v1/epochs`."""
        rules = {
            "block_publishers": [f"p{publisher}" for publisher in self.publishers],
            "block_servers": [f"s{server}" for server in self.servers],
            "block_ips": [str(network) for network in self.networks],
            "block_user_agents": list(self.agents),
            "max_clicks_per_user": self.click_cap,
        }
        return {name: rule for name, rule in rules.items() if rule}

    @cached_property
    def _tables(self) -> tuple[NDArray[np.bool_], ...]:
        networks = np.zeros(1 << (32 - _HOST_BITS), np.bool_)
        for network in self.networks:
            networks[int(network[0]) >> _HOST_BITS : (int(network[-1]) >> _HOST_BITS) + 1] = True
        return (
            np.isin(np.arange(PUBLISHERS), self.publishers),
            np.isin(np.arange(SERVERS), self.servers),
            networks,
            np.array([any(word in agent.lower() for word in self.agents) for agent in USER_AGENTS]),
        )

    def blocks(self, events: Events) -> NDArray[np.bool_]:
        """Every rule but the click cap."""
        publishers, servers, networks, agents = self._tables
        blocked: NDArray[np.bool_] = publishers[events.publisher] | servers[events.server]
        blocked |= networks[events.ip >> _HOST_BITS] | agents[events.agent]
        return blocked


def _networks(numbers: range) -> tuple[IPv4Network, ...]:
    return tuple(IPv4Network((n * 2_654_435_761 % 2**32, 14 + n % 7), strict=False) for n in numbers)


LIVE = RuleSet(
    publishers=tuple(range(57, PUBLISHERS, 100)),
    networks=_networks(range(1, 201)),
    agents=("bot", "headless"),
    click_cap=5,
)
FIXED = RuleSet(
    publishers=tuple(range(107, PUBLISHERS, 50)),
    servers=(13, 1013, 2013),
    networks=_networks(range(51, 301)),
    agents=("bot", "spider", "scraper"),
    click_cap=3,
)
"""What the replay changes to. Every rule differs from `LIVE`, and events move in both directions."""

RULE_SETS = (RuleSet(), LIVE, FIXED)


def identify(document: dict[str, Any]) -> int | None:
    """The place in `RULE_SETS` of an epoch's rules."""
    present = {name: rule for name, rule in document.items() if rule}
    return next((index for index, rules in enumerate(RULE_SETS) if rules.document() == present), None)
