# Buffered messages were called fresh

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** a program that took 0.5 s for each message got messages 17 s old with `stale: false`.
- **Cause:** they lay in socket buffers, with the age that the gateway had stamped.
- **Fix:** the reader compares each message's time of sending (`as_of` plus `age_ms`) with its own uptime. What exceeds
  the least difference on that connection is added to `age_ms`. Past 3 s it reconnects.
- **Test:** `tests/client/test_reader_order.py`.
- **Options and cost:** The client's wall clock may be wrong. A task that stamps arrivals stands still when the program
  blocks its loop. Only marking messages stale would leave a slow program ever further behind. It now gets the whole
  range again every few seconds. A delay that the first message of a connection has too is not seen.
