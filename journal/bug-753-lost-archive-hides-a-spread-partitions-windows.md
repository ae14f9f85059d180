# Bug 753: a lost archive hides a spread partition's windows, without any restart (open)

**Found by** the history check, once: seed 5 with `--spread`. `lose-archive` took an archive with both old and open windows. For 30 s after the next closing was due, 10 advertisers saw no closed window.

**Cause,** by the nodes' logs and by reading. Stripes count a closing from their archives (`count_striped`), so that step lacked the file, and the partition went on without counts for those windows.
One log needs the file only if its fold is rebuilt. The counts were right once the file was back.

**Wrong guess.** I first took this for the documented 503, and had the check overlook it. A review caught that, and the check is as strict as before.

No fix was tried, and it has no test.
