"""For nodes whose wall clock alone is false. libfaketime 0.9.10 then fails every `time.sleep` with EINVAL."""

import runpy
import select
import time
from pathlib import Path

vars(time)["sleep"] = lambda seconds: select.select([], [], [], seconds)

# Python loads only one file of this name.
runpy.run_path(str(Path(__file__).parents[3] / "tests/bucket/quick/sitecustomize.py"))
runpy.run_path(str(Path(__file__).parents[1] / "referring/sitecustomize.py"))
