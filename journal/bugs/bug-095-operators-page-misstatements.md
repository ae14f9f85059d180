# Smaller misstatements on the operators' page

**Status:** fixed. **Found by** a model that tested the web pages in Chromium.

| How it showed | Cause and fix |
|---|---|
| A double click on a dialog's button sorted the table | Headers and pagers may be pressed repeatedly. Now they ignore a repeat whose first press was in a dialog. |
| An epoch staged from page 2 seemed missing | A new epoch now rewinds the table, also if another operator made it. |
| Activate said that a running replay "is not staged" | That was the preview's refusal. It now says that the recount has not finished. |
| An error advised `--history-only` | The replay was overtaken during the question. The page says to press Activate again. |
| "If this is activated first", beside an activated replay | It is said only beside one that is not. |
| "Block or unblock" reopened on its last action | It is reset. |
| A rejection for a token of the wrong kind didn't name it | The id was taken only after authorization. The error now carries it. |
| Pausing a staged replay hides its money | A preview first recounts the newest records, which a pause forbade. One that is asked for during a pause now does so. Leaving those records out would have shown too little money. |

**Test.** `tests/dashboard/test_operators_wording.py`. The third and fifth rows have none. The last has
`tests/billing/test_paused_preview.py`, and costs a round of tasks during a pause. The other fixes cost nothing.
