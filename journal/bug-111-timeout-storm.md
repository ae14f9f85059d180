# After a spike, senders that time out and retry get no answers

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "overload".
- **How it shows:** After a spike, senders that time out and retry at once on new connections can keep a gateway that is
  short of CPU from answering anyone, long after the spike has ended.
- **Suspected cause:** not established. The gateway seems to spend its time on connections whose clients have left.
- **Test:** `tests/known_bugs/test_111_timeout_storm.py`, expected to fail. Three nodes share one core. Whether the
  flood is enough depends on the machine, so it is not strict.
