# What containers and DNS bring: bugs 372 to 374 and 377, and `/livez`

## 372: fewer cores left folders unstarted

The default number of nodes followed the cores, also downwards. A changed host name strands folders in the same way.

- *Start whatever folders exist* fails for other names, since their ports and roles are unknown.
- *Ask etcd whether they are still members* makes `--check` need the network, and guesses while etcd is down.
- **Chosen:** the default never falls below the folders that exist, and any other setting that strands one is refused. The price is that
  an operator who shrank a machine must move the removed nodes' folders away.

## 373: a dead machine's name blocked other look-ups

uvloop resolves in libuv's pool, which gives look-ups at most half of its four threads. Each link to the dead machine asked separately. A larger
pool only moves the limit. Now there is one look-up at a time for each name, in a thread of its own, for peers and for etcd. A name that was found
before keeps its addresses if the next look-up fails or takes over 0.2 s, so an outage of DNS no longer keeps nodes from reconnecting. A stale address is harmless,
since the handshake names both nodes.

## 374: two machines under one DNS name

Two checks took "the same address" for "the same machine". A starting node now also asks whether something already listens at its own address.
A running node rewrites its record only if the store shows the very run that it replaced, which means that the store was put back. For any other run it ends.
Comparing revisions would also have worked, but a `drain` after the store was put back raises the old record's revision.

## 377: spellings and chains

| Case | Before | Now |
|---|---|---|
| `host = "::"` | asyncio sets `IPV6_V6ONLY` | A socket for each family |
| `[::1]`, capitals, spaces | Errors later, or doubled brackets | One spelling |
| A port or scheme in `advertise`, or a wildcard | The cluster never formed | Refused at the start |
| A name with a final dot | No certificate matched | The dot is kept for DNS only |
| A certificate for another name | A warning | Refused at the start |
| `ca` holds only an intermediate | OpenSSL wanted a root | `PARTIAL_CHAIN` |
| Python 3.13 | Strict mode, which refuses authorities without `keyUsage` | The same flags on every Python |
| An intermediate, or the root above it, expires first | No alert | The earliest on the chain |
| A new authority has the old one's name, as the manual's commands make it | It hid the old one's expiry | A handshake shows which signed |

Python has `get_verified_chain` only from 3.13. `cryptography` would do it too, but is a large import in every node for one number.

## `/livez`

A node that waits for etcd had no HTTP port, so a liveness probe would have restarted it for the whole outage. After one second of waiting, a small
server stands in. It doesn't start sooner, because in an ordinary restart a refused connection sends clients on faster than a 503.
