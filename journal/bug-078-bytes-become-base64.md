# A name given as bytes is saved as base64

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "clients".
- **How it shows:** The Python client saves a name that you give as `bytes` as its base64, so the event counts for
  another advertiser or campaign.
- **Suspected cause:** the JSON encoder writes bytes as base64 (`client/delivery.py`).
- **Test:** `tests/known_bugs/test_078_bytes_become_base64.py`, expected to fail.
