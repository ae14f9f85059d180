# Bug 600: after a leader's pause, `consume` let later events pass held ones

- **Found by:** a model that wrote none of the code.
- **How it showed:** after a pause of 1 s, 2,000 events were logged out of order, and two clicks counted under their later
  duplicates' campaigns.
- **Cause:** so that a busy advertiser could leave its line of refused events, new events passed the line while its last request
  was still under way. No release had this.
- **Fix:** events always join their advertiser's line. If that is about to end, their request first waits for the answer, for up
  to 1 s.
- **Other options:** deleting the lines would let one dead partition stop the whole topic again.
- **Cost:** that wait also delays the request's other advertisers, once for each recovery.
- **Test:** `tests/loading/test_kafka_refusals.py`.
