# Smaller misstatements on the operators' page

**Status:** fixed, but for the last row. **Found by** a model that tested the web pages in Chromium.

| How it showed | Cause and fix |
|---|---|
| A double click on a dialog's button sorted the table | Headers and pagers may be pressed repeatedly. Now they ignore a repeat whose first press was in a dialog. |
| An epoch staged from page 2 seemed missing | A new epoch now rewinds the table, also if another operator made it. |
| Activate said that a running replay "is not staged" | That was the preview's refusal. It now says that the recount has not finished. |
| An error advised `--history-only` | The replay was overtaken during the question. The page says to press Activate again. |
| "If this is activated first", beside an activated replay | It is said only beside one that is not. |
| "Block or unblock" reopened on its last action | It is reset. |
| A rejection for a token of the wrong kind didn't name it | The id was taken only after authorization. The error now carries it. |
| Pausing a staged replay hides its money | **Open.** A preview first recounts the newest records, which a pause forbids. Activate now says to resume. |

**Test.** `tests/dashboard/test_operators_wording.py`. The third and fifth rows have none. The last has
`tests/known_bugs/test_095_operators_page_misstatements.py`. The fixes cost nothing.
