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

## Exactly as many

A model that tested the fix blocked one accepted event, and sent one new one. Counts and amount then stayed as billed, so there was no adjustment, and nothing asked.
Exchanged rules and moved prices did the same.

**Fix.** Such a campaign gets an adjustment of 0, which asks like any other and stores the consent. The check of an invoice can't derive that line, so it
takes the campaign from the invoice, and recounts its figures. 0.5.0 would call the line a difference. So below level 6 the invoice asks, but leaves the line out.

**Other options.** Asking after every replay would stop each advertiser that has both invalid and missing events, whenever a block list grows. So the two
epochs' rules are compared: if they only became stricter and no count changed, no verdict did. Stored lists are compared only by their digests.

**Cost.** A changed stored list, or a newly accepted loss, asks once even if no event is new. An invoice that must compare rules is drafted twice. Not timed.
