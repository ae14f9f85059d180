# Bug 526: receipts of counted events were called lost

**Found by** a model that wrote none of the code. After 18 resizes between 63 and 64 stripes, the receipt of 50 counted events got 409.

**Cause.** A home remembered only the last 1,024 stripes that had ended. It took a receipt of an older one for a receipt from before a restore.

**Fix.** From level 6 it remembers them all, since receipts never expire. Answering "saved" for a forgotten stripe was rejected: that stripe may have lost events.

**Cost.** Each ended stripe keeps five numbers in the home's checkpoint for good, and a receipt's check looks through them. Neither was measured.
Stripes that were forgotten before the upgrade stay so. Their events are safe to send again.

**Test.** The receipt's test in `tests/simulator/test_sick_stripes.py` fails without the fix. The finder's script held three times in three.
