# A staged replay that outlasted its hold turned active without its credit

**Found by** a model that tested billing, from a caveat in the docs. The preview gave -100.00. The replay stayed staged until its
minute expired, was activated, and the next invoice credited nothing.

**Cause.** When retention passed the replay's start, the replay was cut to the floor, and the books took those minutes' old counts as final.

**Fix.** Only raw records must expire on time, and the staged blocks are just counts. So the replay keeps its start, and filing
stops there until it is switched or cancelled. That is right only if the replay has counted every record of those minutes. A
staged replay therefore catches up once half its hold is used, by when they can get no more late events.

**Rejected.** Refusing the activation is honest, but the credit is lost all the same. Holding retention for ever keeps users' addresses.

**Paused, or overtaken.** The first fix still lost the minutes of a paused replay, silently. A pause now yields to that one round.
A cut of retention or a lost file can take them all the same, and then no exact credit can be computed: the timeline notes it, and
activation gets 409. A cut at first did not wait, so as to delete addresses at once. That lost the credit of a replay that was
activated already, which is bug 231.

**Cost.** Blocks and block lists of expired minutes stay for as long as the replay is unfinished.

**Tests.** `tests/timeline/test_expiring_replays.py` and `tests/billing/test_overtaken_replay.py`. The earlier test of the open part
wanted the timeline to refuse the switch, which would have left an activated replay unable to end.
