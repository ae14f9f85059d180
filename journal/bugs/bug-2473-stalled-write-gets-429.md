# Bug 2473: a write that had waited through a stall got a 429

- **Found by** CI, in which `test_a_price_that_waited_in_any_process_does_not_undo_its_correction` failed once: `assert b'HTTP/1.1 429' in (b'HTTP/1.1 503', b'')`. `test_a_write_without_a_version_is_refused_after_a_stall` failed in the same run, with 429s for new connections.
- **How it showed:** a price waited 2.4 s for a paused serving process. The manual promises a 503, which warns that the write could undo a later one. It got the 429 of a crowded gateway instead. Nothing was written.
- **Cause:** after a stall, every waiting request is overdue among the arrivals. Those that the loop's first slice of time doesn't reach are refused unparsed, before any precondition is looked at. On an idle machine one slice reaches all six. That code is as in 0.7.0.
- **Fix:** an overdue write other than events is parsed after all, if its gateway has stood still for 2 s since it arrived.
- **Cost:** after such a stall, a crowd of those writes is parsed, and not refused cheaply. It was not timed.
- **Test:** two new cases of that test have the node refuse overdue writes first. Both got the 429 without the fix. `tests/gateway/test_late_writes.py` has one for new connections. No new tester has tried it.
