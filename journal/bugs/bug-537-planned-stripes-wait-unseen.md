# Bug 537: after a power cut in a resize, planned stripes waited unseen

**Found by** a model that wrote none of the code. No impression was saved for 70 s, status named no cause, and `trust-disks --all` found nothing to do.

**Cause.** Status left out planned stripes, since nothing depends on them. That is false after an accepted loss: the home may have opened them in its lost records, and has to hear from them.

**Fix.** From such a loss until the next layout, they count as open logs (`ClusterView.open_routes`). Status lists them as `retiring`, and `trust-disks`, `cluster wait` and `/readyz` see them.

Such a stripe may not have synced one record, and an order never let empty disks outvote an absent one. It now does for a planned stripe of which the store has witnessed nothing.

**Wrong guesses.** The script held once without that second change, and I took the bug for fixed. It then failed six times in a row.
I also expected [the return to one log](bug-535-two-machines-refuse-impressions.md) to cover this too. It does only if the home itself has lost nothing.

**Rejected.** Letting the home's order cover them. They may hold saved events, so an operator should see what is at stake.

**The second fix.** They showed only once the home had gone on, so the order had to be given twice. The finder's script repeats it, and so held.
Status now also lists them while their home is unavailable, and one `trust-disks` names them all.

**Cost.** A planned stripe serves nothing, so even a sound one is listed as having no working leader while its home has none. If it gets the order, it voids that with a new term.

**Test.** `tests/control/test_planned_stripes.py`, and `test_an_order_brings_back_a_planned_stripe_that_holds_nothing` in `tests/simulator/test_recovering_stripes.py`.
`tests/simulator/fleet/test_planned_stripes.py` gives the order once, and fails without the second fix.
