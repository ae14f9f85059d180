"""The error by which counting stops when a plugin raises, so that no event passes for lack of a verdict."""

from kestrel.counting.columns import Columns
from kestrel.counting.epoch import PLUGIN
from kestrel.errors import JobFailed


class DefinitionFailed(JobFailed):
    """A plugin's definition or custom rule raised. `records` has each one's position, minute and advertiser."""

    def __init__(self, rule: str, cause: str, records: list[tuple[int, int, str]]) -> None:
        super().__init__(rule, cause, records)
        self.rule, self.cause, self.records = rule, cause, records

    def __str__(self) -> str:
        if not self.rule.startswith(PLUGIN):
            return (
                f"custom rule {self.rule!r} raised on {len(self.records):,} events that it had judged in its trial: "
                f"{self.cause}. Check this machine's limits and the rule's files"
            )
        return (
            f"{self.rule!r} raised on a batch of {len(self.records):,} events: {self.cause}. "
            "Mend the plugin so that it judges each event by itself, or replay those minutes under another definition"
        )


def records_of(events: Columns) -> list[tuple[int, int, str]]:
    fields = events.position().tolist(), events.minute.tolist(), events.text("advertiser").to_arrow().to_pylist()
    return [*zip(*fields, strict=True)]
