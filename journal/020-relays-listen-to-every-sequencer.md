# 020: A relay listens to every sequencer, and never switches

**Problem.** Witnesses fed by one corrupted sequencer would agree on a wrong stream, so a block may reach replicas only
when a majority of sequencers has produced it. And the stream must keep flowing when a sequencer dies or freezes. A frozen
one is the hard case: its socket stays open, and only a timeout tells it from a quiet venue.

**Options** (reasoned; only the last was built).

| | Bytes into a relay, 3 sequencers | A frozen or lying source costs | What else it needs |
|---|---|---|---|
| Blocks from one, vouchers from all | 1x | a timeout, then a round trip | choosing a source, a way to ask for vouchers of old blocks |
| Blocks from all | 3x | nothing | - |
| Headers from one fewer than a majority, blocks from the rest | 2x | nothing | - |

**Choice.** The last. Any majority must include a sequencer that sent the body, so whenever a block can be believed it
has already arrived. A header is a voucher, old or new, so history and live blocks are one code path. The leader, which is
the busiest, sends 52 bytes a block. Between relays there is nothing to vote on, so a child takes blocks from one parent,
and there the timeout is back: it leaves when a relay on standby has been ahead for 20 ms. Replicas use the first idea
again, and read both of their machine's rings.

**Measured** with `experiments/stream-storage/Relays.java`: separate processes, stand-in sequencers, 2,000 blocks a
second, a spinning reader, 4 s a step, one run each on a 32-core machine that was also building and testing. The delay runs
from a block's due time, and about 120 us of it is the stand-in's own timer and block building.

| | p50 | p99 | Worst |
|---|---|---|---|
| 1,500,000 a second, three steady steps (load average about 22) | 218-235 us | 340-358 us | 3-15 ms |
| The same while one relay, wiped, refetched about 1 GB | 235-253 us | 403-581 us | 3-6 ms |
| 300,000 a second, machine oversubscribed (load average up to 38), no fault | 199-227 us | 2.7-3.6 ms | 6-22 ms |
| The same: leader frozen; follower killed | 247; 259 us | 3.7; 5.5 ms | 13; 16 ms |
| The same: one relay frozen; killed | 207; 204 us | 4.7; 3.1 ms | 13; 8 ms |
| The same: a relay's JVM starting, then refetching, two steps | 0.3-3 ms | 26-31 ms | 44-50 ms |
| 100,000 a second through a parent and a child, no fault | 251-276 us | 420-455 us | 4-12 ms |
| The same: parent frozen, twice; killed, twice | | | 39, 28; 17, 16 ms |
| The same: the last of all four roots frozen | | | 406 ms |

Losing a sequencer or a relay cannot be told from the noise. The restart row is not explained: the machine had no free
core then, and the wipe at five times the rate shows nothing like it. An attestation's round trip through a relay was
22-40 us at p50. A relay used about 20% of a core at 300,000 a second, 25-30% at 1,500,000 and 2% when idle.

**In the whole venue**, at 40,000 orders a second with the checker on, a relay was in turn killed, paused, cut off, wiped
and given an old disk. We ran it twice. The first run failed: 7,922 outcomes were late, by up to 5 s, from a backlog that
began in the warm-up, before any fault, while the machine's load average was climbing to 83. We think that was starvation,
but did not prove it. The second, at a load of about 40, passed, and no stage lagged in its warm-up; the worst waits were
40, 39, 50, 28 and 214 ms. Neither run had a wrong or missing answer.

**Wrong guess.** The first run had a p99 of 7-14 ms at every step, close to the server's 10 ms idle wait, and we suspected
a lost wake-up. Timing the wake-ups cleared them (p99 under 0.3 ms). The reader was at fault: it tried the rings, then
the files, and a block that arrived between the two sent it scanning a 64 MB segment for something not yet written. Every
answer was right, so no test had noticed.

**What it costs.** A block waits for the *second* sequencer to apply it, so followers must learn of commits promptly. Each
follower sends the whole stream to up to four roots.
