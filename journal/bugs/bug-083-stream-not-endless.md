# The endless stream raised after a week

- **Status:** fixed.
- **Found by** a model that tested the clients.
- **How it showed:** its first reconnection was refused, since `from` lay too far back.
- **Cause:** it reconnected with its first start, which may also have expired.
- **Fix:** the start moves on with the cluster's time and floor. After a 410, a stream without a start learns the floor.
- **Test:** `tests/client/test_long_stream.py`.
- **Options and cost:** A reconnection asks for three minutes less than the limit, since the limit moves meanwhile.
