# A staged replay that outlasted its hold turned active without its credit

**Found by** a model that tested billing, from a caveat in the docs. The preview gave -100.00. The replay stayed staged until its
minute expired, was activated, and the next invoice credited nothing.

**Cause.** When retention passed the replay's start, the replay was cut to the floor, and the books took those minutes' old counts as final.

**Fix.** Only raw records must expire on time, and the staged blocks are just counts. So the replay keeps its start, and filing
stops there until it is switched or cancelled. That is right only if the replay has counted every record of those minutes. A
staged replay therefore catches up once half its hold is used, by when they can get no more late events.

**Rejected.** Refusing the activation is honest, but the credit is lost all the same. Holding retention for ever keeps users' addresses.

**What remains.** The replay still loses its expired minutes, without a refusal, if it had not counted all their events (it was
paused, or a cut of retention overtook it), if a staged block of theirs is lost, or if an archive of theirs was given up.

**Cost.** Blocks and block lists of expired minutes stay for as long as the replay is unfinished.

**Tests.** `tests/timeline/test_expiring_replays.py`.
