# Bug 548: a stripe's leader whose plugin couldn't open never gave way

**Found by** a model that wrote none of the code. A rule's file was missing on one node of three, and the partition's reads failed for as long as the script waited, 90 s.

**Cause.** The leader gave way if it lacked the code, which raises `Invalid`. A hook that fails raises `Unavailable`, and that was tried again for ever.

**Fix.** Since `8cce4b9c`, a leader gives way once its reports have failed for 5 s, whatever the cause. That alone made the script hold. But a leader gives way
for only two minutes, and each return would cost the partition those 5 s again. So it now gives way at once if a hook has failed. One that is still opening stays.

**Cost.** A hook that fails only once now causes a handover.

**Test.** The plugin's test in `tests/simulator/test_sick_stripes.py` fails without the last change. The finder's script held three times in three.
