# Bug 2067: a Protobuf map lost its keys, and an unset price was billed as 0

- **Found by:** a model that wrote none of the code.
- **How it showed:** half of the prices under `labels.price` were missing. 100 clicks without a price were invoiced at 0.00.
- **Cause:** protoc refuses `option map_entry`, so the option was dropped and the map became a list. A field that is not `optional` has the same bytes when it is 0 and when it is unset.
- **Fix:** the option is put back after compiling. At the first such 0 in a summed field the consumer stops without committing it, and names `--unset zero` and `--unset missing`.
- **Cost:** a topic with real zeros needs the flag. A consumer of Avro or Protobuf now needs `/v1/measured-fields`. A path such as `labels.0.value` must become `labels.KEY`.
- **Test:** `test_a_map_that_is_spelled_as_its_entries_is_read` and `test_a_summed_zero_that_protobuf_may_have_left_unset_needs_a_flag` in `tests/loading/test_kafka_formats.py`.
- **What remains:** a sum that is declared later reads the zeros that were sent before it.
