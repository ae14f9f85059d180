# Events outside a stripe's share

**Problem.** A model that wrote none of the code saw that a stripe never checks whether an event is in its share. No gateway is known to misroute one.
In the simulator, a resend that was sent to the wrong stripe counted twice.

**Choice.** The leader checks each write before it is saved. It refuses a batch with a click or with another share's id, and raises an alarm.
A check when entries are applied or gathered would find the events decoded already. But they would be acknowledged by then, and could neither be counted rightly nor dropped.

**Cost.** The leader decodes each write once more. Timed alone, that took 11 µs for 10 events, 49 µs for 1,000 and 377 µs for 10,000. The effect on throughput was not measured.

**Test.** `tests/simulator/test_misrouting.py` fails without the check.
