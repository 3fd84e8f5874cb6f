# 100: The simulation runs the real classes in miniature

**Problem.** A fault schedule on real processes takes many seconds and never repeats exactly. We wanted ten thousand that do. But a
replica allocates 32 MB of chain history before it starts, a gateway 144 MB for its output, and a sequencer takes its first
checkpoint after 128 MB of log. A short run would spend its time zeroing memory and reach none of the code for old data.

| Option (reasoned) | Verdict |
|---|---|
| Grow buffers on demand | Cheap to start, but nothing ever wraps, and growth lands on the order path |
| A setting for each size | Some twenty settings that no operator should touch, several of them limits of a format |
| Two values for each size, chosen once for the JVM | Chosen. They stay constants for the compiler, and a real node refuses the small ones |

| Option (reasoned) | Verdict |
|---|---|
| Ratis itself | It has its own threads and timers |
| A small Raft of our own | It would test a Raft that we do not ship |
| One shared log that behaves as badly as Raft may | Chosen. The applier sees it through `CommittedLog`, the intake through `ReplicatedLog` |

Files are real, on tmpfs, because relays map theirs. The judge is the reference model, called at each commit, and not the
`Checker`: that has threads and megabytes of buffers, and would report at the end what is best seen the moment it happens.

**Cost**, on a busy machine: 4,500 seeds in 40 s on four threads at best, and up to three times that. The first profile's largest
allocation was the model's own 24 MB of counters, now a map. Idle duties oversleep by up to 15 to 60 ms, which keeps runs short and
turned out to be a useful fault.

**Can it fail?** The first seed to catch each planted bug, when they were written:

| Bug | Seed | Seen as |
|---|---|---|
| Output is released before it is certified | 41 | A client is told a wrong quantity |
| One witness is enough | 17 | A wrong chain is certified |
| Requests are not checked for epoch and ID | 2 | A record is not its session's next request |
| Batches are not resent to a new leader | 9 | Nine requests never get an outcome |
| A relay trusts one sequencer | 84 | The relay finds itself on another history and halts |

Damage to a core's memory could not show the first, since the seals catch it before any output. So we added a fault that alters a
record between the ring and the core, which only the witnesses can notice.
