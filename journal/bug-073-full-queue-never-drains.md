# A disk queue that filled its disk can never be sent

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "clients".
- **How it shows:** If the client's disk queue fills its disk during a long outage, no sender can drain it until you
  make room.
- **Suspected cause:** pending events are copied to `pending/` before their first file is deleted, and a failed write
  ends the sender (`client/sender.py`).
- **Test:** `tests/known_bugs/test_073_full_queue_never_drains.py`, expected to fail. Writes in the queue's folder fail
  once they would pass its former size.
