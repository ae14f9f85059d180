"""A plugin for tests: a rule that raises on a score with a decimal comma, and one that doesn't."""

from kestrel.counting.custom import rule


@rule("low_score", fields={"score": str})
def low_score(events):
    return [each is not None and float(each) < 0.5 for each in events["score"].to_pylist()]


@rule("low_score_mended", fields={"score": str})
def low_score_mended(events):
    return [each is not None and float(each.replace(",", ".")) < 0.5 for each in events["score"].to_pylist()]
