# Messages between nodes

Measured on loopback on one AMD EPYC virtual machine that was shared with other work.

## Compression

Binary event rows in calls of 1,000 standard events, with the CPU of both ends, three runs each.

| Option | CPU for each event and hop | Bytes |
|---|---|---|
| None | 66, 68, 81 ns | 207 |
| lz4, whole message | 276, 294, 296 ns | 89 |
| The same two on a busier machine | 89 to 100 ns; 358 to 394 ns | |

Over three hops lz4 adds about 0.65 µs to an event, an eighth of the 5 µs that the aim of 200,000 events per CPU-second
allows. It would cut the standard load's traffic from 250 to 107 MB/s across the cluster. CPU is the scarcer, so the
default is none, and `KESTREL_COMPRESSION=lz4` is there for thin networks. Loopback flatters the uncompressed side: a real
network costs more CPU for each byte, and that was not measured.

## Coming back after a silent cut

A sender wrote a message every 50 ms while a socket filter dropped every packet to the receiver. There were 30 cuts,
lasting from 0.3 to 14.8 s. The figure is the time from the heal to the first message delivered.

| Option | Median | Worst |
|---|---|---|
| TCP's own retransmission | 0.94 s | 6.31 s |
| `TCP_USER_TIMEOUT` of 2 s, then a fresh dial every second | 0.50 s | 1.00 s |

The second is kept. Its price is that a peer which reads nothing for 2 s, with its socket buffers full, loses the
connection. Heartbeats in the transport would do the same job with more messages and more Python, and were not built.

## A wrong guess

Message fields were first typed `bytes | memoryview`. msgspec encodes that, but can't decode it. They are now `memoryview`
at run time, which also spares a copy.
