# Bug 864: under a slow rule, an import sent the same bodies for ever

- **Found by:** a model that wrote none of the code.
- **How it showed:** under a custom rule of 100 ms a call, `kestrel import` made no progress for 200 s, while a healthy cluster wrote 17,000 events/s.
- **Cause:** a body took its leaders longer than a gateway waits. It was written, called unconfirmed, and sent again at the same size.
- **Wrong guess:** that [bug 861's](bug-861-slow-rule-wedges-stripes.md) slices had caused it. With slices four times as large, and before that fix, the import stopped at the very same 164,707 events.
- **Fix:** from the second such answer without progress, `import` and the client's `send` halve what they send at once. Each success adds a quarter again.
- **What failed:** in the first version a dead partition's events filled every piece, so `send` gave up on a sound partition's too, as another model showed. A refusal now doubles the piece, and the last attempt has everything.
- **Measured:** the finder's 400,000 events were counted after 77, 86 and 117 s. Live sends got 503 for much of that time, and the runs had up to four elections.
  One run of the first version, on a busy machine, was advancing but unfinished after 130 s.
- **Not changed:** the queued sender and `consume` choose their bodies in other ways. They had it too: [bug 940](bug-940-senders-retries-outlast-the-wait.md).
- **Cost:** after an outage, a body may take some tens of requests.
- **Test:** the last two in `tests/client/test_delivery.py`.
