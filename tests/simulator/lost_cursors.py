"""The cursors of one partition whose answers showed records that an operator has since given up."""


class LostCursors:
    def __init__(self):
        self._ended, self._open = [], []

    def begin(self, first, log_end):
        """They go on until the log notes that loss, beyond its present end. Until then no answer counts."""
        self._open.append((first, log_end))

    def follow(self, timeline):
        for first, end in list(self._open):
            if noted := [before for after, before in timeline.lost if after < first and end < before]:
                self._open.remove((first, end))
                self._ended.append(range(first, max(noted)))

    def __contains__(self, cursor):
        return any(cursor in each for each in self._ended) or any(first <= cursor for first, _ in self._open)

    def __bool__(self):
        return bool(self._ended or self._open)
