"""Progress on standard error: a bar at a terminal, and an occasional line in a log."""

import sys
import time
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, TaskProgressColumn, TextColumn, TimeRemainingColumn
from rich.progress import Progress as Bar

from kestrel.cli.output import note, printable

LOG_EVERY_S = 10.0


class Progress:
    def __init__(self, title: str) -> None:
        self._title = title
        self._logged = time.monotonic()
        self._bar = Bar(
            TextColumn("{task.description}", markup=False),
            BarColumn(bar_width=20),
            TaskProgressColumn(),
            TimeRemainingColumn(),
            TextColumn("{task.fields[detail]}", markup=False),
            console=Console(stderr=True),
            transient=True,
            redirect_stdout=False,
            disable=not sys.stderr.isatty(),
        )
        self._task = self._bar.add_task(title, total=None, detail="")

    def __enter__(self) -> Self:
        if not self._bar.disable:
            self._bar.start()
        return self

    def __exit__(self, *_: object) -> None:
        if not self._bar.disable:
            self._bar.stop()

    @property
    def rate(self) -> float | None:
        """Units of `done` a second, lately."""
        return self._bar.tasks[0].speed

    def show(self, done: float, total: float | None, detail: str = "") -> None:
        self._bar.update(self._task, completed=done, total=total or None, detail=printable(detail))
        if self._bar.disable and time.monotonic() - self._logged >= LOG_EVERY_S:
            self._logged = time.monotonic()
            left = self._bar.tasks[0].time_remaining
            parts = [f"{done / total:.0%}" if total else "", detail, f"{left:,.0f} s left" if left else ""]
            note(f"{self._title}: {', '.join(filter(None, parts))}")
