# Where the seconds of a fault go

This continues [slow machines](slow-machines.md) and [overload and freezes](overload-and-freezes.md). Nodes logged each phase of a takeover (`experiments/switching`).
Six machines in three zones had **etcd's leader moved to the bad machine** before each fault, which is the worst case. Counts were not checked.

Two of six runs at the standard load were swamped by a host that withheld over 40% of one machine, and a third had a late generator. So designs were compared at a quarter
of the load, on two-core machines, with 5 MiB a second for the slow disk. Each variant changed several things, each meant for another fault. Figures are freshness p99 in the worst 10 s,
in seconds. With two runs each, only the timelines are firm.

| Variant | Delay | Disk | Freeze | Zone |
|---|---|---|---|---|
| As it was | 0.90, 0.79 | 0.23, 0.53 | 1.65, 2.23 | 1.21, 1.54 |
| A: finds a delay sooner; a slow disk keeps its clients and puts off moves; takes over after 0.3 s; a cut-off gateway is unready sooner | 0.80, 2.5† | 0.22, 0.41† | 1.48, 1.55† | 1.51, 1.57† |
| B: never lingers 100 ms; hands over without a pause first; repeats etcd's requests every 70 ms | 0.70, 0.76 | 0.21, 0.91 | 1.52, 1.51 | 1.35, 1.31 |
| The bad machine leads nothing | 0.44†, 0.44 | 0.37†, 0.36 | 3.1†, 1.93 | |

† The generator was over 200 ms late.

## A delay

The node calls itself slow after 0.6 s. Its successor hears of that 0.17 s later, and then makes two writes to etcd of 0.31 to 0.5 s each. For those 1.5 s a request takes
longer than a sender has. A delayed machine that is only a gateway costs 0.44 s, so **the limit is how long it goes on leading**.

- Counting unanswered pings, and judging as each answer arrives, found the delay 0.05 to 0.15 s sooner. Freshness didn't show it, so it was left out.
- **Kept:** the shorter linger, which takes 25 to 50 ms off each of those requests.

## A slow disk

The disk itself did little harm, since two other copies commit. **The reactions did.** The benchmark's disk fault begins just as the machine of the fault before gets its leaders back.
Such a planned handover stops taking events, and then waits for two writes to etcd, whose leader had the slow disk. Those pauses took 0.65 to 0.96 s, and were the worst seconds of three runs.
Sending the machine's clients away cost 0.6 to 0.8 s for a second at the standard load.

- **Kept:** the coordinator times a write before each move for balance, and puts the move off if that is slow. In three runs one move slipped through, with a pause of 0.42 s.
- **Kept:** a slow disk sends no clients away. About 330 streams then moved in a run, and not 510, so the machine that freezes next holds fewer.
- Handing over without a pause first hides the first write, but not the second, and makes every planned move resend events. One of its runs still had 0.91 s.
- Keeping the leaders too, until a sync takes 2 s, gave 0.94 s, from a planned move.

## A freeze

New leaders serve after 0.55 to 1.0 s, but **the limit is the client's timers**. At a tenth of the load, three freezes each:

| | Freshness p99 in the worst 10 s |
|---|---|
| The ruler | 1.52, 1.22, 1.97 |
| The ruler, and the frozen machine leads nothing: **the floor** | 1.42, 1.49, 1.75 |
| A client that doubts after 0.5 s, with heartbeats every 0.2 s | 1.54, 1.26, 0.96 |
| The same, and it leaves without asking other gateways | 1.16, 0.91, 1.51 |

The ruler's stream leaves 1.4 s after its last message, and its sender 1.5 s after its request. A sixth of the streams are on the frozen machine, and 0.4% of the requests in 10 s.
By arithmetic alone the p99 is then about 1.15 s, whatever the cluster does. The figures rise with each freeze, as clients collect on the machines that have not had one.

Neither client was kept. Their gain is within the noise, a takeover would make every sender doubt at once, and idle streams would cost over three times the messages.
On the cluster's side, a takeover after 0.3 s of silence began false campaigns under load, and let cold replicas overtake warm ones.

## A zone

New leaders serve 0.5 to 0.9 s after the cut, of which etcd's election takes up to 0.4. The cut-off gateways notice after 0.55 s, and hold each request for 0.3 s more. A third of all clients
must then connect elsewhere, some twice. **The limit is those two serial waits,** and the backlog that they leave.

- Making a cut-off gateway unready at once, with the shorter silence, gained nothing.
- **Kept:** repeating etcd's requests every 70 ms. At a quarter of the load, a takeover's first write then took 0.08 to 0.19 s, and not 0.14 to 0.25.
  At the standard load it took 0.28 and 0.77 s, against 0.21 to 0.42: the election decides more than the repetition does.

## A freeze at the peak

Six machines only just carry the peak, so five can't. That is [the limit of a few machines](cores-for-loops.md), and its designs were not run again with a freeze.
