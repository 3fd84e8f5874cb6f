# 164: A replica has a thread for its core, one for agreement, and one for each role

**Problem.** A replica did everything on one thread: it applied records, attested, certified, indexed its output and ran its role. In the compact layout a witness also serves
gateway, market data and drop copy. On one thread, their work would be added to the core's, and a slow role would silence a witness.

All figures here come from a virtual machine with 32 EPYC processors that was shared with other work, at a load average of 45 to 130. Processor times are about twice those of a quiet
machine, and no latency could be measured.

## How output reaches a role

| Option | For | Against |
|---|---|---|
| A small queue, from which the role copies into its history (reasoned) | Simple | Two copies. A role may stall only for as long as the small queue lasts, and one large mass cancel overfills it |
| One ring that the core overwrites freely (reasoned) | One copy | The role writes links into the ring, so one that has been lapped would damage new output |
| **One ring in which the core overwrites only what the role has taken** | One copy, and the whole ring is both the tolerance for a stall and the history | History must be read by copying and then checking that the entry is still there |

When the ring is full the core drops output and notes the record. The role is then closed and opened afresh, and history from before the loss counts as gone, so it is read from the archive.
Each core gets new rings and a new history of chain values. That spares a handshake with a role's thread, which may be stuck, when the core is replaced. They lie outside the heap, and take memory only
as they fill. The reading thread touches their pages ahead of the core.

**What it costs the core's thread** (`experiments/core-thread-output`). Five cores took turns on one thread over 10 s of `crash.toml`'s fall, with 1.7 million open orders and all three channels kept. One run:

| | ns a record | More than without output |
|---|---|---|
| No output kept | 4,414 | |
| Before: copied, summed, linked, verified and released. The roles' own work is not included | 5,171 | 757 |
| Summed, then copied | 4,934 | 520 |
| The same, without fetching the ring's memory ahead | 4,964 | 550 |
| **Summed while it is copied** | 4,829 | 415 |

A first benchmark, of the ring alone, gave anything from 60 to 150 ns a message for every variant and settled nothing. Only taking turns within one thread made the noise cancel.

**In a running venue** at 80,000 requests a second of the same mix, one run each, as shares of a processor over 12 s. All three runs were starved of processors and failed on late outcomes.

| | One thread, spread | Now, spread | Now, compact |
|---|---|---|---|
| The thread of a witness's core | 17 to 18% | 19 to 21% | 27 to 29% |
| That of a gateway | 19 to 21% | 20 to 21% | the same thread |
| That of market data or drop copy | 18 to 21% | 19 to 21% | the same thread |
| The replica's own thread | | 2 to 3% | 5% |
| The threads of gateway, market data and drop copy | | 5, 4 and 3% | 6, 4 and 3% |

The runs got different amounts of work done, so only figures within a column can be compared. A serving replica's core thread was 10 to 20% busier than a witness's, and is now about as busy.
A compact witness does 18 points of work beside its core that would otherwise be on the core's thread.

## Who certifies, and who wakes whom

This was only reasoned about. The core wakes the replica's thread after each cycle, and that attests. It then looks for the witnesses' word every 50 µs, since shared memory wakes nobody, and wakes the gateway's thread.
That is two wake-ups more than before. Each role could certify for itself and save one, but every role would then have to poll, and to follow changes of witnesses. Attesting from the core's thread would save the other,
for a write to every relay in each cycle. If the tail at peak turns out to come from waiting for a processor, these two are the things to try.

An idle compact witness first took 9% of a processor, because five threads woke 1,450 times a second at 50 to 70 µs each. With naps of 2 ms in an idle venue, and roles that sleep until something is certified,
it takes 6 to 7%, and a risk replica 4.5%. Both leave out the compiler. The goal of 5% is not shown for the witness. Much of what remains answers the front ends' pings. An idle replica of `up` occupies 120 to 140 MB.

## What we got wrong

At first a witness never paused for the others, so that nothing could stop it from attesting. The simulation then found bursts that overfilled the same ring in all three witnesses, and so disconnected every client
(2 of 1,200 seeds, once an excuse for it was taken out of the test). Now the foremost witness pauses, as a gateway always did. It has attested all that it has applied, and nobody waits for it. 2,400 seeds pass without the excuse.
Two in 10,000 did not, because the core did not wait for a role that was merely late. Now it does, for 50 ms (see [188](188-front-ends-in-the-simulation.md)).

## What the tests cannot see

`RoleThreadsTest` and `ChainHistoryTest` fail when the ordering of answers, or the margin against overwriting, is taken out. `OutputRingStressTest` passed without the second check of a copied entry, because
the reader must lose its processor within a few nanoseconds for that to matter. The checksum stands behind that check.
