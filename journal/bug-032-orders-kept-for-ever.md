# Epochs' orders are never deleted

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "ageing".
- **How it shows:** Every epoch's order, of up to 1 MiB, stays in etcd and on every node for ever. A full etcd allows no
  takeover.
- **Suspected cause:** nothing deletes an order whose minutes have all expired.
- **Test:** `tests/known_bugs/test_032_orders_kept_for_ever.py`, expected to fail. The nodes restart with clocks that
  are three days on, beyond their retention.
