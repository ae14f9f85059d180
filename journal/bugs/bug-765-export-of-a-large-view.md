# Bug 765: `export` failed on a view within its limits

Found by a model that wrote none of the code.

**How it showed.** Six hours of 9,000 keys a minute, with one sum, ended with "the answer would take over 256 MiB".

**Cause.** Pages had fixed lengths. The surveys of the whole range also fetched every name, though they need only epochs and whether an hour is empty.

**Fix.** A page that is refused for its bytes or rows is halved between two windows, for any step, with or without a view. The halves are fetched and
written one at a time, between two surveys of the epochs. Surveys ask for no names. A single window that fits no answer is named in the error.

**Options.** Shorter fixed pages would only move the limit. The refusal is known by its words, since older gateways give it no other mark.

**Cost.** The node's work on each refused page is wasted. It was not timed.

**Test.** The last three of `tests/cli/test_pages.py`.
