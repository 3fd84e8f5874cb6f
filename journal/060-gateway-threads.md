# 060: The gateway's sockets get a thread of their own

**Problem.** At peak each of eight gateways applies all 300,000 messages a second to its core, and reads and writes about
37,500 small packets a second on 7,500 sockets. One thread would save a hand-off on the order path, if it could keep up.

**Options.** Both ran [two gateways](../experiments/gateway-one-thread) at that socket load, but a quarter of the peak's core
load. One run each, on a shared machine with a load average of 45 to 50: compare the columns, and do not quote them.

| | One thread | Two threads |
|---|---|---|
| Cores, sockets | | 0.75 (0.30 user, 0.45 kernel) |
| Cores, replica | | 0.42 |
| Cores, both | 0.85, and it never slept | 1.17 |
| Outcomes a second, of 75,000 | 68,115 | 74,917 |
| p50, p99 | 578 ms, 7.8 s | 4.9 ms, 68 ms |

A third way was only reasoned: keep the logic on the replica's thread and move just the system calls. A request would then
cross threads twice, and wait behind the core's batches.

**Choice.** Two threads. The *desk* has the sockets, the sessions and its own connections to the sequencers, so a request is
never handed over. The replica's thread copies out the responses of sessions that are logged in here, and answers questions
about passwords and history. Responses and answers share one ordered channel; with two, the desk could be told an epoch after
the `LoggedIn` that outdates it had gone by. The channel is four buffers that change hands whole. A ring would need an answer
for being full, and one mass cancel can be 50 MB.

To keep the cost down: one write to each socket in a cycle; at most one batch to the leader every 200 µs, though the first
after a lull goes at once (the interval is a guess, not tuned); and no timers, but a round that visits each connection every
50 ms.

**Wrong guess.** We budgeted 0.45 of a core for the sockets. It was 20 µs a request, three fifths of it in the kernel.

**Open.** A cold process is several times slower. Sent its full load at once on that busy machine, the desk was saturated for
about four seconds, 240 clients took it for frozen, and 591 outcomes were later than 2 s. It needs warming before it listens: see 064.
