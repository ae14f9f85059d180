# TLS ends in the node

**Problem.** Three nodes on three cores carried 600,000 events/s in plain HTTP, and 100,000 under TLS. Relay processes decrypted every
connection and passed its bytes over a local socket. And a busy gateway sent up to 30% of its senders away each second, each of which came
back with a handshake. The relays also searched raw HTTP for stamps and writes, since the node could not see how long they had held them.

## The design

- **Senders.** The node's native pass reads a socket once, and gives the bytes to Python's `ssl` through memory buffers (`http/tls.py`).
  The template is matched against the result.
- **Handshakes** run on the node's loop, newest first, for at most half of its time, and a tenth in overload (`http/handshakes.py`).
- **Readers.** A session can't move, so the node lends the serving process one end of a socket pair, and copies bytes (`http/relay.py`).
  The serving process puts a deadline before each write (`http/frames.py`), so the relay needn't read them.
- **Writes never pass the relay.** A connection that comes back to the node is taken out of it. So the node sees the client's own socket,
  with its age and its close, which ended [bug 295](bug-295-write-behind-a-long-read.md).
- **Balancing** moves senders only after three seconds of difference, and under TLS at most 20 a second.
