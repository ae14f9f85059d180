# Bug 743: a source that had grown past another could take its rows

- **Found by:** a model that wrote none of the code, in the second fix of bug 563.
- **How it showed:** `a` held Monday, and `b` Tuesday. Wednesday was appended to `a`, and then Tuesday. Its 10 clicks counted as 20, with no flag.
- **Cause:** sources that overlap are taken for files of one command, unless one has noted that it grew into the other. That was noted only
  under `--apart-from`. Wednesday needed no flag, but it stretched the span of `a` over that of `b`.
- **Fix:** each claim notes every overlap that it brings about with a source outside its command. So does one that only frees rows, since
  it can restore a widened span. An overlap with a widened span exempts nothing, so it isn't noted, and takes no room in a full registry.
- **Other options:** to note which sources shared a command would exempt Monday and Tuesday too, if they were first imported together.
- **Cost:** a source stores the name of each that it has grown past. Not timed.
- **Test:** `tests/loading/test_registry_model.py` runs 100 random histories against a model that keeps every row. All four seeds failed before the fix.
