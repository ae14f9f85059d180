# Bug 746: under TLS, an answer behind a slow client's output kept its age

- **Found by:** a model that wrote none of the code, in the second fix of bug 58.
- **How it showed:** with the node paused for 0.9 to 1.8 s, 2 of 579 held answers understated their age by 1.56 s. Both were stream messages of
  15,000 campaigns. One was 3.5 s old and not stale. It didn't repeat.
- **Cause:** for 0.25 s after a client has caught up, the relay passes on even stale output. It did so by setting its time back to the last
  stall of 2 s, so it raised no age either. This was found by reading. It fits those two messages, but isn't proved to be their cause.
- **Wrong guess:** a pause inside a batch. Messages of over 32 KiB are never batched.
- **Fix:** ages always follow the clock. Such an answer that is past its time gets `"stale":true` in place, and `age_ms` is null from 100 s on.
- **Other options:** ending the connection after shorter stalls would drop slow readers whenever the node is busy.
- **What remains:** bytes that are already encrypted can't be changed. If they wait for a slow client, a stall of under 2 s counts as the network's delay.
  So it does for an answer without an age in its body.
- **Cost:** a slow reader sees more answers that say `stale`, and they are.
- **Test:** `test_an_answer_behind_a_slow_clients_output_states_its_wait_too` in `tests/gateway/test_relayed_ages.py`.
