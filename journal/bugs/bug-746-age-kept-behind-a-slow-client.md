# Bug 746: under TLS, an answer behind a slow client's output kept its age

- **Found by:** a model that wrote none of the code, in the second fix of bug 58.
- **How it showed:** with the node paused for 0.9 to 1.8 s, 2 of 579 held answers understated their age by 1.56 s. Both were stream messages of
  15,000 campaigns. One was 3.5 s old and not stale. It didn't repeat.
- **Cause:** for 0.25 s after a client has caught up, the relay passes on even stale output. It did so by setting its time back to the last
  stall of 2 s, so it raised no age either. This was found by reading. It fits those two messages, but isn't proved to be their cause.
- **Wrong guess:** a pause inside a batch. Messages of over 32 KiB are never batched.
- **Fix:** ages always follow the clock. Such an answer that is past its time gets `"stale":true` in place, and `age_ms` is null from 100 s on.
- **Other options:** ending the connection after shorter stalls would drop slow readers whenever the node is busy.
- **Cost:** a slow reader sees more answers that say `stale`, and they are.
- **Test:** `test_an_answer_behind_a_slow_clients_output_states_its_wait_too` in `tests/gateway/test_relayed_ages.py`.

## The rest: output that waited for the kernel

- **Cause:** the relay dated and encrypted all that it had read at once, though the socket might take none of it. Several whole messages could then wait in the
  node with their old ages. Without TLS, so could one.
- **Fix:** unsent output keeps its deadline. It is dated and encrypted only when nothing is ahead of it, and `poll` says that the kernel has room.
  An answer without an age, such as a 304, that has turned stale by then ends its connection.
- **Other options:** calling the wait a delay of the network. To the client it looks like one, but `age_ms` is promised as of the write.
  Encrypting again after a refused write is impossible, since TLS numbers its records.
- **Cost:** under TLS, one `poll` for each answer with an age, or for each batch of messages; not timed. A slow reader counts as congested a little earlier.
- **Still the network's delay:** the wait in the kernel, the rest of an answer that has begun, and a pause between the last look at the clock and the write
  ([bug 234](bug-234-paused-after-the-stamp.md)). An answer that was stale when it was made keeps its age.
- **Test:** `tests/gateway/test_ages_behind_slow_clients.py`. Before the fix, answers that had waited 3 s said 500 ms, and not stale.
