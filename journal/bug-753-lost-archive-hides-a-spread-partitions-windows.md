# Bug 753: a lost archive hides a spread partition's windows, without any restart (open)

**Found by** the history check, once: seed 5 with `--spread`. `lose-archive` took an archive with both old and open windows. For 30 s after the next closing was due, 10 advertisers saw no closed window.

**Cause.** Stripes count a closing from their archives (`count_striped`), so that step lacked the file, and the partition went on without counts for those windows.
One log needs the file only if its fold is rebuilt. The counts were right once the file was back.
In the simulator, `count_striped` raised `Unfetchable`. With the file put back for that call alone, the window closed with its counts.

**Wrong guess.** I first took this for the documented 503, and had the check overlook it. A review caught that, and the check is as strict as before.

**A fix** was not tried. It needs another source for the closing's counts:

- Each stripe's worker could keep its open windows' counts from step to step, as one log's does, and read archives only after a restart. Those counts would have to follow repeated steps, new rules and resizes. An ended stripe has no worker, so another would have to inherit its counts.
- The home could close with the sums that it has gathered (`StripedCounts`). That is less work, but exact counts would then come from the fast path, which they are meant to check.

**Test.** `tests/known_bugs/test_753_lost_archive_of_a_stripe.py` is expected to fail on a stripe. Its controls pass: one log serves the window, and the stripe's counts return with the file.
