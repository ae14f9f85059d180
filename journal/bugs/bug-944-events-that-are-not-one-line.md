# Bug 944: raw JSON split an event, and deep JSON raised the wrong error

- **Found by:** a model that wrote none of the code.
- **How it showed:** an event with line ends in a `msgspec.Raw` value was sent as several lines. One nested 9,000 deep raised `RecursionError`.
- **Cause:** the encoder copies raw values as they are, and `encode_event` did not expect that error.
- **Fix:** an event with a line end is compacted, as one in bytes is. One that is too deep raises `Invalid`. It costs one search of each event.
- **Test:** the last two in `tests/client/test_offering.py`.
