# Bug 2224: a reader could break new events down by the field of a removed view

**Fixed.** Found by a model that wrote none of the code.

**How it showed.** A view on `member` was removed, as the manual advises for a field that identifies people. A reader's breakdown of events from after that still listed single members.

**Cause.** Readers could name the fields of any view whose counts were still kept, whatever range they asked for.

**Fix.** They may name the fields of the views in force, and those that every minute of the range has.

**Cost.** A reader's range that lies across the end of a view gets 403 for its fields. The counts of that view have the same limit.

**Test.** `test_a_reader_may_name_a_removed_views_field_only_for_minutes_that_have_it` in `tests/breakdown/test_against_plain.py`.
