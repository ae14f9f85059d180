# Bug 524: new events without a value passed for accepted ones

Found by a model that wrote none of the code.

**How it showed.** After 100 accepted events were blocked, 80 late ones were billed at nothing, with no 409.

**Cause.** Only their numbers were compared.

**Fix.** The numbers are trusted only if such events can only have come, or only have gone. If both are possible, the invoice asks again and says why.
Late events, rules, another summed field, moved prices and accepted losses all count.

**What failed.** The first version looked only for late events beside a replay. A replay that sums another field exchanges missing events by itself.

**Cost.** Consent may be asked again when no event is new. Comparing raw records would settle that, but would judge a whole period twice inside one
request.

**Test.** `tests/measures/test_replayed_sums.py`

**Still open.** A model that tested the fix blocked one accepted event, and sent one new one. Counts and amount then stay as billed, so there is no adjustment, and nothing asks.
Consent is stored only as an adjustment's lines. So a fix needs a line that changes nothing, which the check of invoices would call a difference, also on older nodes.
It needs level 6, and has not been built. `tests/known_bugs/test_524_as_many_missing_events.py` shows it.
