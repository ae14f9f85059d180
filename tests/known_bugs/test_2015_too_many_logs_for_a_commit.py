"""Bug 2015: the metadata of a Kafka commit has room for the marks of only about 200 to 240 logs."""

import random

from kestrel import marks
from kestrel.client.witness import read_marks
from kestrel.loading.offsets import Offsets
from tests.known_bugs.expecting import known_bug, require

LOGS = 300


@known_bug("the quietest logs' marks are left out, so a restarted consumer misses a loss in them")
def test_the_next_consumer_goes_back_for_a_loss_in_any_log():
    history, dice = Offsets(1, 0), random.Random(1)
    for log in range(LOGS):
        places = {(log, dice.randrange(2**31, 2**32)): (log << 32) + 1}
        history.note(read_marks([marks.write("f" * 12, (log + 1) * 60_000, places) + "." + "s" * 24]))
        history.durable = log + 1
        metadata = history.metadata()
    (later := Offsets(2, LOGS)).take_earlier(metadata)
    texts = [text for _, each in later.spans for text in each.texts()]

    def goes_back_for(log):
        rewound = later.without({text for text in texts if any(each.log == log for each in marks.read(text).places)})
        return rewound is not None and rewound.durable <= log

    assert goes_back_for(LOGS - 1)
    missed = [log for log in range(LOGS) if not goes_back_for(log)]
    require(not missed, f"a loss in {len(missed)} of {LOGS} logs would go unnoticed")
