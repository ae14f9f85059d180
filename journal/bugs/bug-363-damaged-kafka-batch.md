# Bug 363: a damaged Kafka batch was billed

## Who found it

A model that tried cases from other systems' public bug reports.

## How it showed

One flipped bit in a batch moved a click to another advertiser.

## Cause

librdkafka checks no checksum unless `check.crcs` is set.

## Fix

It is always set. The consumer stops at such a batch, and commits nothing from there on.

Compressed files had the same fault. The checksum of gzip and zip comes after the data, so a large file's damaged rows were sent before the
error, and the first event with an id is the one that counts. Such a file is now read to its end first.

## Test

`tests/loading/test_checksums.py`. Both parts fail without their fix.

## Options and wrong guesses

Leaving the setting to `--kafka-config` would keep the wrong default.

## Cost

A compressed file is unpacked twice, and a compressed pipe waits until it ends. A truncated one now gives no events at all. A batch's base offset
lies outside Kafka's checksum, and zstd, lz4 and Parquet have checksums only if their writer added them.
