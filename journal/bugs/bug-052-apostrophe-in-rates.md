# A name from Kestrel's own CSV priced nothing

**Found by** a model that tried other systems' public bug reports. `export` writes the campaign `-20% sale` as `'-20% sale`, so that
no spreadsheet runs it. A rates file with that cell priced a campaign that doesn't exist, and exited with 0.

**Fix.** A table of rates drops an apostrophe exactly where the export would have added one, unless `--verbatim`. A name that
differs from a known one only by apostrophes at its ends is refused as a lookalike. That covers flags, JSON, and a campaign whose
name really begins with `'-`.

**Test.** `test_a_name_from_an_export_loses_the_apostrophe_that_guards_it` in `tests/cli/test_rates.py`.
