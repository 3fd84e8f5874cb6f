# 185: The load stalls in the compiler, and its cost is the kernel's

**Problem.** The load shares the venue's processors, and its own queues are charged to the venue. [085](085-a-load-without-pauses.md) made it steady at peak. The new workloads add
floods, outages and storms of logins, so we looked for what it does in those.

**Method.** `perf`, the logs of the collector and the compiler, and each thread's processor time, in runs of `crash`, `flood` and `peak`, and of `storm`, `audience` and `outage` at lower rates.
The machine, an EPYC, had two to four times as many runnable threads as processors because of other work. Processor time and counts can be trusted, and latencies cannot, so we give none. For
the same reason the runs at 300,000 and 600,000 a second never reached their rates, and the profile of the flood was lost.

| Suspect | What we found |
|---|---|
| The traders' threads | 18 to 23 µs a request, of which 72 to 76% is in the kernel. An echo client in C takes 13 to 14.5 µs on an idle machine. No method of ours has over 5% |
| Recording | About 1% to encode, and 0.5% to write. The files are in memory, so no sequencer's fsync waits for them |
| Checking | It is suspended during the phases. The benchmark's own process takes 0.1 processors |
| The subscribers' thread | 0.11 processors at 85,000 requests a second of `crash`, so about 0.4 at its full rate (reasoned). It needs no second thread |
| An audience of 5,050 | Five threads of 0.2 processors each, at 37,000 requests a second. Over half of that is in the kernel |
| Garbage from logins | 80,000 sessions, with 3,000 logins a second for 30 s and a front end lost twice, filled a quarter of each young space. There was no collection |
| Garbage from a backlog | None collected in two outages of 4 s, at a third of the peak's rate for each process. When the first design fell 15 s or more behind, a process paused for 0.4 to 1.3 s, but such a run has failed already |
| The compiler | **Each process threw compiled code away 30 to 42 times in 50 s**, as it met branches and classes that the rehearsal had not shown it |

The last is a stall that comes exactly when the venue is being judged: at the first backlog, rejection or lost connection, the thread drops to the interpreter until its
method has been compiled again.

**Options.** A longer rehearsal could show it every kind of trouble, but would have to be kept complete by hand (reasoned). Or the compiler can be told not to leave out branches that it has not seen
taken, with `-XX:PerMethodTrapLimit=0` and `-XX:PerBytecodeTrapLimit=0`. We gave those to every other process of one storm of logins:

| Four processes each, during the phases | As it was | With the options |
|---|---|---|
| Compiled code thrown away | 30 to 42 times | Once or twice |
| The optimising compiler's time, s | 1.24, 1.53, 1.40, 0.91 | 0.50, 0.81, 0.57, 0.51 |
| Time outside the kernel, for each second in it | 0.30 | 0.32 |

We kept the options. They cost the load about 1% in all. What they take off the tail of the latency could not be measured on that machine.

**Left as it is.**

- A thread is given 37,500 requests a second, which at these costs keeps it 68 to 86% busy. If `send_lateness_us` is much of a run's latency, try more threads, with `--load-processes`.
- A run of `flood` on the first design spent 20 s starting the cluster, 35 s filling it and 20 s checking. The load's rehearsal could overlap the cluster's start, and save about 5 s, but would take
  processors from the venue's own rehearsal. The checker could start during the drain, and save 2 to 4 s, but the drain is still timed. Neither seemed worth it.

**Wrong guess.** That logins would fill the young space, since each makes a few kilobytes of garbage. They are spread over too many processes for that.
