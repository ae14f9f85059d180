# A window that closed during an activation kept the old rules

**Found by** a model that tested exact counts, from a caveat in the docs. An order got its 202 some 30 ms before a closing,
and that window stayed exact under the earlier epoch.

**Cause.** An epoch begins at the first window that is open at its `Enforce` record, seconds after the order, and closing never waits.

**Fix.** The gateway asks the leaders for their first open minute, and stores that with the activation. If the epoch begins
later, the leader replays the minutes between, with the ordinary replay, before the epoch reads `active`. That also covers
an epoch which a newer one passed over. It is skipped if the epoch's lists or code are lacking, since a broken epoch that was
replaced for that reason would otherwise bar all replays.

**Rejected.** The gateway's clock needs no call, but a wrong one would replay history. The position of `Prepare` misses the time
before the leader hears of the order. A second kind of replay would not have to wait for a staged one, but would repeat all of its logic.

**Cost.** One call to each leader for an activation, and 1 s if one is down. If another replay is unfinished, the epoch reads `active`
at once, and the window is recounted only when that replay has ended. On a real cluster an invoice meanwhile billed that window at 10.00, as its
`basis` and the epoch's `from` said, and the next credited 10.00. Making invoices wait would let a staged replay hold up billing,
which not even an activated one does.

**Tests.** `tests/simulator/test_activation.py`. The history check forbade any change of a closed window's epoch without a
replay. It now forbids that for windows which it saw closed before the activation was asked for.

Two models that read that change found it looser than needed. Seeing a later window closed now counts too. The check still
doesn't require the recount to happen. The fuzzer of exact counts took an epoch's first label for final, and so failed on this
recount. Its model now requires the recount, and forbids it for windows that were exact before the order. The fix also caused [bug 189](bug-189-undo-misses-closing-window.md), and left
[bug 193](bug-193-closing-with-replay-from.md).
