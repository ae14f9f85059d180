# Bug 870: objects that the bucket listed but didn't return went unnoticed

Found by a model that wrote none of the code.

**How it showed.** Every GET of an archive got 500. After 54 failed requests, status was healthy and `cluster wait` passed. A backup failed.

**Cause.** The scrub logged the bucket's errors at debug level, and the census only listed.

**Fix.** A leader remembers up to eight objects whose reads failed, and reads them again each round. Until that works, status names one with the
cause, `KestrelAlarmRaised` fires, and the census fails. The census also reads a byte of a random object.

**Options.** Calling such an object lost would advise `accept-loss` in an outage. Reading every object in the census would take a request for each. So
a single unreadable object among many is found by the scrub, as wrong bytes are.

**Cost.** One GET for each partition and census. After an outage, the wait can last a round longer.

**Test.** The first of `tests/bucket/test_half_working_buckets.py`.
