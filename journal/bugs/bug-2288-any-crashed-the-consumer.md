# Bug 2288: a price of 0 beside an `Any` crashed a Protobuf consumer

- **Found by:** a model that wrote none of the code. No release has it.
- **How it showed:** `consume` ended with a `TypeError` and committed nothing of that batch.
- **Cause:** `json_format.MessageToDict` told which fields were sent, and it looks up the type of each `Any`.
- **Fix:** `ListFields` tells that instead.
- **Cost:** none known.
- **Test:** `test_unset_fields_are_found_beside_an_any_of_an_unknown_type` in `tests/loading/test_protobuf_values.py`.
- **What remains:** nothing known.
