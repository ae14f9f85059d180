# `/readyz` stays 200 on a gateway that can connect to no node

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "core".
- **How it shows:** `/readyz` stays 200 on a gateway that other nodes can reach but that can connect to none of them, so
  balancers keep sending it events that it refuses.
- **Suspected cause:** a replica that is caught up counts as proof of reaching a quorum (`gateway/service.py`).
- **Test:** `tests/known_bugs/test_022_readyz_one_way_cut.py`, expected to fail. It needs root, for a network namespace
  and a firewall rule in it.
