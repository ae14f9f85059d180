# A home that went back unnoticed

**Problem.** A model that wrote none of the code read this in it. If all of a home's disks go back, and nothing has witnessed the lost records, no operator is asked.
Its stripes may have dropped their logs for a step that the home has forgotten. Each later step would ask for that part again, and be refused for ever.
A stripe's new fold would also take the home's leader for a deposed one.

**Fix.** A stripe compares what it has dropped with the home's word in every round, and not only after `trust-disks`. If it is ahead, it logs an error and reports itself
broken, with those positions as lost. Cursors and receipts then say so, and the stripes are replaced. A deposed leader can't commit such a report, and a
home confirms its leadership before it gives its history to a stripe that is ahead.

**Test.** The last test in `tests/simulator/test_sick_stripes.py` hides the accepted loss from the home, and fails without the fix. It was not shown on real nodes.
