"""A gateway that may have missed a new type has its events sent again. Senders would drop rejected ones."""

import pytest

from tests.gateway.stage import Stage, event, ndjson


def answer_to(events, may_lack_types):
    stage = Stage()
    context = stage.ingest._context._replace(may_lack_types=lambda: may_lack_types)
    stage.ingest._context = stage.ingest._large._context = context
    with stage.running() as web:
        reply = web.connect().call("POST", "/v1/events", ndjson(*events))
    return reply.status, reply.json


@pytest.mark.parametrize(("may_lack_types", "expected"), [(True, (429, [1], [2])), (False, (422, [], [1, 2]))])
def test_only_the_events_of_an_unknown_type_are_refused(may_lack_types, expected):
    status, answer = answer_to([event("a"), event("b", type="video"), event("c", campaign="")], may_lack_types)
    assert (status, answer["refused"], [each["index"] for each in answer["rejected"]]) == expected
    assert answer["saved"] == 1


def test_none_of_a_great_many_is_rejected():
    _, answer = answer_to([event(f"e{index}", type="video") for index in range(20_000)], True)
    assert not answer["saved"] and not answer["rejected"]
    assert len(answer["refused"] + answer["unconfirmed"]) == 20_000
