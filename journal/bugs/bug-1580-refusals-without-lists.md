# In a lasting overload, a 429 for up to 64 KiB of NDJSON had no list

- **Status:** fixed before any release had it.
- **Found by** a model that wrote none of the code, by reading the manual of 0.6.0 against the change.
- **How it showed:** that manual says that overload's 429 "lists every index for plain NDJSON of up to 64 KiB". A body over 16 KiB now got a problem instead, and only in a lasting overload.
  A sender that reads `refused` for such bodies would have failed just when it must keep its events. `kestrel_events_total{outcome="refused"}` also left those events out.
- **Cause:** counting a refused body's lines was skipped, to save 3.4% of an overloaded loop's samples.
- **Fix:** the change is taken out, and is kept as `experiments/refusals_without_lists.patch`. So a 429 has the same shape as in 0.6.0 in every case.
- **Test:** the last line of `test_under_tls_a_sender_is_turned_away_once_refused_bodies_have_cost_too_much`, in `tests/gateway/test_bulk.py`.
