# Bug 877: status advised giving up a file that was back

Found by the history check, with seed 5.

**How it showed.** For 19 s after an archive was put back, and 6 s after `cluster wait` had passed, status said that no copy could be read, and
advised `accept-loss`. It had that warning six times, and the other five lasted 2 s longer. Status is promised to advise no needless loss, so the
check is right.

**Cause.** One duty both looks for absent files and recounts, so it looked for none during a recount. That may be another file's recount, or the
file's own if it returns between the duty's two fetches. The run's logs don't say what the duty was doing; the second case fits them. The repeats fit
the stripes, which report their late copy of the home's absences.

**Fix.** The duty keeps looking once a second while it works. Only a home reports absences.

**Options.** Looking once more before a recount would cover only the file's own.

**Cost.** A fetch a second for files that are still absent, as when the duty is idle.

**Test.** `tests/slowpath/test_put_back_during_a_recount.py`. The history run was not repeated.
The last test of `tests/simulator/test_lost_archive_of_a_stripe.py` fails if stripes report absences.
