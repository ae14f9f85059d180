# Bug 518: a column missed its sum or view through its spelling

- **Found by:** a model that wrote none of the code.
- **How it showed:** CSV's `winPrice` became `winprice`, and Parquet's `PRICE` missed `price`. The events counted as `missing` for
  good. `--map id=request+price` and `--drop-unmapped` lost the price too.
- **Cause:** the loader matches names loosely, sums and views match them exactly, and the loader didn't know their fields.
- **Fix:** it asks `GET /v1/measured-fields`, and fits the events to those fields after conversion, in one place for all formats.
  A pipe asks again for each part, and so also learns of added types. Keeping the header's spelling would have moved the fault to
  those who sum `winprice` today.
- **What failed:** the first version missed `Win Price`, which respelled sample files showed. It also let the flags of `consume` drop the field.
- **Still open:** a sum that is declared after the import must use the spelling in the log. With an ingest token and only
  gateways of 0.5.0, `win_price` still misses a sum of `winPrice`, views aren't fitted, and a consumer's flags may drop a field.
  `tests/known_bugs/test_518_unfitted_columns.py` shows the first two.
- **Why those have no fix:** the loader can't know the field in either case, so whatever it does, it must do to every such file.
  Keeping `winPrice` would starve a later sum of `winprice`, which works today. Sending both would store each such column twice, and still miss `win_price`.
  A sum that matched loosely would change the recount of issued invoices. And 0.5.0 gives an ingest token the same answers whether it sums
  `win_price` or `winPrice`, so a refusal would stop the imports that are right. No value is lost: a replay with the log's spelling counts it.
- **Cost:** a consumer with mapping flags asks every second. An import makes one more request for a file, and two for each part of a pipe. `--dry-run` has no cluster to ask.
- **Found in the fix,** by a model that wrote none of it: an empty mapped cell took its value from the column that `--map` had replaced.
  Half a surrogate pair hid a row's price. A gateway that was cut off from etcd named no sum; it now checks the store, or else asks its
  peers.
- **Found in that repair,** by a model that wrote none of it: a source with `device_type` and `DeviceType` could never grow once a view
  read the first, and `--map winPrice=usd` overwrote another sum's `win_price`. Both came from treating all loose matches as equal.
  Now the most exact name wins, for columns and flags alike, and a flag that names one measured field fills no other.
- **Through a gateway of 0.5.0,** the 404 was taken for "no sums", and prices were lost with exit 0. The loader now tries its other
  gateways, and then `GET /v1/epochs`, which an ingest token may not read. Failing both, it stops at amounts that visibly need
  fitting, even if no sum reads them. Stopping at every number would be safe, but would refuse a plain `price` during each upgrade.
- **Test:** `tests/loading/test_measured_columns.py` and `tests/loading/test_old_gateways.py`.
- **Later:** replaced by [flags that say what columns hold](../flags-say-what-columns-hold.md), with its tests.
