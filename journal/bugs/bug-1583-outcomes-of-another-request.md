# A pass with both kinds of TLS session could give a request another's outcomes

- **Status:** fixed before any release had it.
- **Found by** a model that wrote none of the code, by reading, and then shown in a test.
- **When:** a session stays with Python's `ssl` although others are native. That needs OpenSSL to run out of memory at the end of its handshake, so it was never seen on a node.
- **How it would show:** one request's events are refused, and it is told that they are saved, while its neighbour hears of the refusal.
- **Cause:** outcomes find their request by the order in which events were decoded. The thread decodes the native sessions' bodies, and the loop the others' afterwards. But the requests were listed in the order of their sockets.
- **Fix:** `finish` lists the thread's requests first.
- **Test:** `test_requests_are_listed_in_the_order_of_their_events_whichever_way_each_is_decrypted`, in `tests/gateway/test_passes.py`.
