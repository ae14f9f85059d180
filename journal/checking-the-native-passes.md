# Checking the native passes, admission and repeated links

A model that wrote none of the code read [the passes and their thread](requests-without-python.md), [the changes to admission](live-before-backlogs.md) and [the collector's repeats](repeated-links.md), and ran them.
The machine's load was 50 to 270, so no timing here is a measurement of Kestrel.

| Bug | |
|---|---|
| [1580](bugs/bug-1580-refusals-without-lists.md) | A 429 lacked the list that 0.6.0 had promised. Fixed. |
| [1581](bugs/bug-1581-steady-long-bodies-became-a-backlog.md) | Steady long bodies were held back like a backlog. Fixed. |
| [1582](bugs/bug-1582-client-without-p256.md) | A client without P-256 failed to connect. Fixed. |
| [1583](bugs/bug-1583-outcomes-of-another-request.md) | A mixed pass could swap outcomes. Fixed. |
| [1584](bugs/bug-1584-repeat-of-an-unsent-ticket.md) | A hit could be a repeat of an event that is never sent. Fixed. |
| [1585](bugs/bug-1585-admitted-too-late.md) | A flood's admitted requests outlast their client. **Open.** |

## The thread under sanitizers

The real server and ingest path ran in front of scripted leaders, with every pass of senders forced onto a thread. The script was not kept. Its 24 clients used TLS 1.2 and 1.3, pipelined, trickled and updated their keys.
They left by closing, resetting, half closing, a closing alert, a cut record or garbage. Meanwhile tokens were revoked, certificates renewed and lent sockets closed, and the server stopped under load.
Events asked for different outcomes, and each answer was compared with its own request and with what the leaders had written.

| Build | Seconds | Events with an answer | Wrong answers | Reports |
|---|---|---|---|---|
| AddressSanitizer | 90; 70 | 684,470; 433,678 | 0 | 0 |
| ThreadSanitizer | 90; 70 | 358,368; 309,742 | 0 | 0 |
| That, with closing made not to wait for the thread | 30 | 151,786 | 0 | 2, as it should |

Python and OpenSSL were not built with the sanitizers, so ThreadSanitizer can't see Python's writes to a socket's fields. The second runs therefore also trapped each such write, and each output, while the socket was lent. There was none.
Running out of memory on the thread was only read, and not run.

The history check then passed once on nodes built with AddressSanitizer, with the thread forced, and no report: `--seed 1580 --tls --duration 120 --rate 1500 --faults hang-ups,kill,hang-ups-and-kill,pause`.

## Senders under refusals

Three real nodes, with the thread forced, got events from the clients of 0.6.0 and 0.7.0 in batches of 40 and 500 KB, and from `import`, `consume` and `collect`. One node was stopped and started on the way.
One run had two floods beside them. In the other, admission was shut for 3.5 s in every 5, with a crowd's longer patience, and refused 113 requests. Every sender's count was exact in both. The slowest 429 of the floods took 0.85 s.

## Waived credit can't exhaust memory

The waiver lifts only the leader's credit. Each log's capacity still holds. With every log waived and no answer coming, the dispatcher kept 192, 256 and 293 MiB for 6, 24 and 256 logs, and refused the rest.

## The collector's tests

Remembering a ticket before its sync fails a test. Marking a repeat whose first use had failed in the same sync did not, and now does. The code was right in both.
