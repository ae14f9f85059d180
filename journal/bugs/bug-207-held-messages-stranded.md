# Bug 207: the advice at an Avro message skips the messages that were held back

## Who found it

A model that tested the clients and connectors.

## How it showed

With `--map user=uid`, 50 messages without that key came before an Avro one. `consume` had sent none, and only said to move the
group's offset past the Avro message.

## Cause

The warning of bug 179 looked at what was piled, in flight or uncommitted, and not at what waited for a key or the cluster's id.

## Fix

The error says that those are not committed either, names the missing key, and says what to do first.

## Test

`test_the_error_at_avro_names_the_key_for_which_earlier_messages_are_held` in `tests/loading/test_kafka_losses.py`.

## Options and wrong guesses

Sending them would commit messages under a key that may be mistyped, which is what the wait prevents.

## Cost

None.
