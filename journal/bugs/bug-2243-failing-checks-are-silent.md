# Bug 2243: behind a proxy without `/v1/marks`, a sender misses a loss in silence

- **Found by** a model that wrote none of the code.
- **How it showed.** 12 checks got a proxy's 403. After a return to snapshots, 1 of 201 events counted, and nothing was logged above DEBUG.
- **Cause.** Every error that may pass was logged at DEBUG, however long it lasted. The manual didn't say that a proxy must pass that path.
- **Fix.** A refused check warns at once, and an outage after 30 s; then every ten minutes. The manual names the path.
- **Cost.** None.
- **Test.** `test_a_missing_endpoint_causes_a_warning_and_no_resend` in `tests/client/test_resending.py`.
- **What remains.** This ends the silence, and not the loss: until the path is opened, nothing is resent. A sender alone can't tell a loss from a takeover, since both bring a new name. It keeps its events for a day, and resends them once a check gets through.
