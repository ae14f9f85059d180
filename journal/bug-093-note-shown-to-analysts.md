# A note for admins only is shown to analysts

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the web pages in Chromium.
- **How it shows:** An epoch's note, which the form labels "For admins only", is shown to analysts.
- **Suspected cause:** `GET /v1/epochs` gives `note` to every token that may read epochs (`epochs/describing.py`).
- **Test:** `tests/known_bugs/test_093_note_shown_to_analysts.py`, expected to fail.
