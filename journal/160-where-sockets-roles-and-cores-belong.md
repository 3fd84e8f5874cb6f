# 160: Sockets in front ends, roles on threads, and five copies of the core

**Problem.** Every process that served clients ran the whole core, on the thread that also did its role's work. One machine ran sixteen copies, and more
machines added nothing. [152](152-the-first-design-on-the-new-workloads.md) has the result: `crash`, `flood` and `storm` failed with a p99 of 42, 13 and 6 s.

**Method.** A virtual machine with 32 processors of an AMD EPYC (Zen 3), which also made the load. Its host is shared, so each run notes the processor time that the host
withheld. `peak.toml` was cut to 20 s of warm-up and 25 s measured, and the two builds took turns. Times are in ms.

| Option | Copies of the core | p50 | p99 | Market data's p99 | Processors, without the load | Withheld, s |
|---|---|---|---|---|---|---|
| Sockets beside a core (`57e8122`: the older, cheaper rules, with pinned processors) | 16 | 8.6, 8.0, 6.2 | 52, 59, 53 | 158, 134, 52 | 19.0, 19.0, 19.2 | 15, 22, 5 |
| **Front ends, compact layout** (`9d07c97`, a user's defaults) | 5 | 5.9, 6.0, 6.0 | 24, 26, 24 | 14, 10, 15 | 17.3, 17.2, 17.5 | 2, 3, 1 |

The host was harder on the old build in two of the pairs. The third shows the same difference.

The spread layout was run once, on an earlier build, for 10 s and 15 s, beside the compact one of a few minutes later. Both had three desks in each front end, and the compact
one's witnesses had failed to warm up.

| Option | Copies of the core | p50 | p99 | Processor time for a request, µs |
|---|---|---|---|---|
| Front ends, spread layout | 13 | 123 | 1,163 | 68 |
| Front ends, compact layout | 5 | 32 | 344 | 59 |
| The same with two desks in each front end | 5 | 12 | 207 | 58 |

So on one machine **the gain comes from running fewer copies**. Front ends are what makes that possible, but by themselves they cost: a second copy of every response, and one more hop.

**Choices within the design.** These were reasoned, not measured.

- *Which responses a replica sends to which desk.* Desks could ask for sessions, as they did within a process. Then two replicas would send different streams, and each new link would have to be told
  everything again. Instead the login names its desk, so routing is a function of the sequence, and one number is enough to drop second copies.
- *A gap closes connections.* Replaying each session's gap would spare its client a login, but a gap takes the loss of both replicas at once, and clients can resume anyway.
- *Front ends do not hear each other.* A replica's pings and progress are enough to tell one's own trouble from everybody's, with one loss: if all replicas freeze for 850 ms, clients are sent away.
- *The password is checked twice by question,* so that a front end holds no credentials. A login costs two more round trips.

[162](162-who-certifies-responses.md) compares the two places for certifying.

**What limits it now.** At peak, sockets take 7 processors in the front ends and 6 in the load, seven tenths of the former in `send` and `recv`. With 24 of 32 busy, the core takes about 2.4 µs
for a request, against 1.0 to 1.1 alone. In `crash.toml` its thread is saturated, and a third of the requests are shed. [Threads did not help enough](170-four-threads-gain-two-fifths.md).

**Wrong guesses.**

- *That the scheduler was the trouble,* since the sequencers' threads waited for a processor longer than they ran. We changed the policy every 5 s within one run of `peak`: short time slices for the light threads,
  a priority of -10 for them and for the cores, a low one for background work, and a processor for each witness's core. A second's p99 was 21 to 401 ms under all of them alike, and followed the load generator's own lateness.
- *That a higher priority for the cores would carry a crash.* In `flood` it cut shedding from 2.9 to 2.1 million. In `crash` it starved the sockets instead: p50 was 1.5 s, and a front end took itself for cut off.
- *That more desks are better.* Fifteen waited 4.0 s for a processor in each second between them, and ten 1.4 s, for the same work.
