# The second sync and the marks on the standard load

Each commit now takes two syncs, and each answer has a mark. Neither may make the standard load worse by more than noise.

The standard load ran under TLS with a replay on six nodes, for 40 s, on an otherwise idle 32-core EPYC virtual machine. The two versions ran in turn, three times each, and every count was right.
The new one is `e5347eb9`, which also has budgets, but none of the later work on speed.

| | 0.6.0 | With both |
|---|---|---|
| Freshness p99, ms | 257, 235, 247 | 237, 252, 275 |
| Acknowledgement p50, ms | 71, 64, 67 | 64, 69, 81 |
| Cores, with the replay | 5.8, 5.1, 5.6 | 5.1, 5.5, 6.3 |

The ranges overlap, so these runs show no cost, and would not show one of under about a tenth. The worst run of the six was the new version's.
By itself, the second sync added 1.5 ms to an acknowledgement on this disk, and about 20 ms on one whose syncs take 10 ms. A mark makes an answer 886 bytes long if it names 40 logs.
