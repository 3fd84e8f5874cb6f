# 063: Overload must not become a storm of logins

**Problem.** Under overload memory must stay bounded, a well-behaved session's cancel must get through, and the gateway may
reject nothing by itself.

**Holding back** (reasoned, and tested in `RequestTest`).

| Option | Verdict |
|---|---|
| Stop reading everybody when the sequencer's queue is long | A cancel waits behind every flood, and a lagging replica is not noticed |
| Enforce each session's rate limit here too | Says nothing about the sum, and repeats the core's rule on another clock |
| Limit requests *in flight*, until their outcome is back through our own replica | Chosen. Whatever is slowest sets the pace |

Each session may have two in flight, and borrow up to 1,024 from a pool of 8,192, which is shared equally once it is used up.

**What failed.** The first run at peak was on a machine with a load average of 60, so it was an overload test by accident. Every
byte was right. But in 22 s of traffic there were 83,000 moves for `cut_off`, 52,000 for silence and 348,000 `try_again`, the
worst wait was 72 s, and draining took 51 s. From the counts and the code we blame five things:

1. A gateway 700 ms behind its *best* peer dropped all its clients at once. Relieved, it became the best peer, and its clients
   sank the next. It now sheds them over a second, stops when it has caught up, and only does so if *most* peers are ahead.
2. A replay that took a second was abandoned with `try_again`. Its read stayed in the archive's queue, and the client's next
   login added another. A slow replay is now waited for.
3. Clients gave every gateway 700 ms, however many had just seemed frozen. After two they now wait 2.1 s, and up to 3.5 s.
4. Netty accepts 16 connections a poll, and a busy poll is long, so backlogs overflowed. It is now 256.
5. The busiest sessions starved. They resent their whole backlog on each move, and the pool was divided among *all* sessions
   with anything in flight, which left each the minimum. The library now keeps a window, and only borrowers share the pool.

The deadline was 1.8 s, which left 200 ms for an accepted order's outcome to arrive. It is now 1.5 s.

The first two and the window have tests. They were not enough, and 065 replaces the first and the third.

**Limit.** A deadline bounds when an order is sequenced, not when its outcome arrives. A gateway starved of processor time for
over half a second can still deliver an acceptance later than 2 s, and a cancel waits behind its own session's orders.
