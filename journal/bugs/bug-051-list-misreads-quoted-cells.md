# Bug 51: block lists with several columns misread quoted cells

## Who found it

A model that tried cases from other systems' bug reports.

## How it showed

`"#1 Deals"` was dropped as a comment, and so was a row whose first cell was `"#1042"`. A quote after a space, and `="00731"`,
stayed in the value. Those publishers stayed billed.

## Cause

Tables were read by other rules than plain lists: comments were recognised after the quotes had been taken off, and the other
forms of quotes not at all.

## Fix

A comment is recognised on the raw line. A cell's quotes are read as a list's are. A full row that begins with `#` and a letter or
digit, where the rule's column is another, is an error, and so is a last cell that may end in a comment.

## Test

`tests/cli/test_listfile.py`: the last two tests, of whose nine cases eight failed before. They also cover the lists' half of bug
52: a name with a spreadsheet guard is listed both with and without its apostrophe, since Kestrel's CSV writes `-a` and `'-a`
alike.

## Options and wrong guesses

Reading each cell exactly like a list's line would refuse `Channel #5`, which spreadsheets and Kestrel's own CSV write without
quotes.

## Cost

A reader is made for each row. That was not timed.
