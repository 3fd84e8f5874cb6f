# 080: The load runs on the client library, in an open loop

**Problem.** The generator holds 60,000 sockets and sends 300,000 requests a second on the venue's own 32 cores. Whatever it
delays is reported as the venue's latency, and whatever it does differently from a real client is never tested.

**Options.**
- *A session of its own on bare NIO*, with no allocation. This was the first plan. It would have been a second
  implementation of resume and resend, the subtlest part of a client, and the benchmark would have vouched for code that no
  trader runs. Not built.
- *The library's `Session`, thousands to a thread.* It needed three hooks for recording, and ways to pause, move and repeat.
  It allocated a copy of each request, until [085](085-a-load-without-pauses.md).

**Choice.** The library. A profile of one process at 40,000 a second (5 s, on a busy machine) put half of its time inside system
calls, 36% in `send` alone, which on loopback also runs the receiver's TCP. Choosing the order took 3%, recording 3%, and
`Session.send` without the recording 4%. A leaner session could not have saved much.

**What it costs.** 17 to 20 us of processor a request: 6.0 cores at the peak, measured while other work shared the machine.

**Wrong guesses.**
- We planned one process for 40,000 a second. The first run of `spot.toml` saturated that thread (0.95 cores), and nearly
  all of the reported p99, 256 of 259 ms, was the generator's own lateness. So there is a process for every 25,000, and every
  report carries `send_lateness_us`, without which we would have blamed the venue.
- We expected to need several loopback addresses. Linux reuses a source port for different destinations, so eight gateways
  take 60,000 connections from one address, in 7 s.

**Keeping the checker out of the way.** It needs about as long as the run (49 s for the peak's 26 million records) and a
core. Reading the sequence afterwards would need every node to keep all of it, which `catchup.toml` cannot afford. So the
sequence is copied live into files in memory, and checking is suspended while the phases run. The whole benchmark process
then takes 0.1 cores.

**Tried, without a result.** Napping for 50 or 150 us between cycles, instead of waking for each request and response, should
save system calls. At 50,000 a second the load took 1.44 and 1.43 cores with naps and 1.39 without (one run each, on an
overloaded machine, where the run without naps was also the most disturbed). It is left out, and worth repeating on a quiet one.
