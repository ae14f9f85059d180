"""`consume --make-ids` gives a message another id than 0.2.0 did, so one that both releases read counts twice."""

from kestrel.loading import relay
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_kafka import Partition, Stretch, message


@known_bug("0.3.0 added the timestamp and value to the id, and its ids must stay")
def test_an_id_depends_only_on_where_the_message_lies_as_in_0_2():
    stretch = Stretch([message(7), message(7, time=2)])
    first, second = relay.message_names("cluster", [(Partition("events", 3), stretch)])
    require(first == second, "no id that 0.2.0 made can equal these")
