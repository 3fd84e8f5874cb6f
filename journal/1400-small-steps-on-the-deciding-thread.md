# 1400: Small steps on the deciding thread

## The problem

The deciding thread needs 2.1 µs for a record in the venue, where the target leaves it 1.4 ([1280](1280-where-the-targets-time-goes.md)). We tried to close that gap with no change to any output or hash.
**It is missed. Plain orders are no measurably faster, and on the target's tape 0.5.0 is still about 8% quicker.** An order with a tag costs about 7% less.

## Method

The tapes have the first 20 s of the crash's fall and the first 12 s of the target's. *Web* is the crash retold with tags and nonces ([1221](1221-reading-ahead-for-every-interface.md)). *Thrice* is the target with two more proposers, who are 5,000 and 100,000 records behind.

Variants [took turns](../experiments/small-steps) of about 25,000 records on one processor. The figures are the deciding thread's processor time in the median turn. On Zen 3 there were three runs, with a second thread that published, and the host withheld 5 to 18% as much time as those runs used.
The Zen 5 machine was overloaded, and there one thread also published, which was not counted. Two copies of one build differed by up to 3%, so **a smaller difference is no finding.** Turns also hide the time that compiling takes.

## The roofline

| For a record of the crash, on Zen 5 | Count | Time, of about 1,400 ns |
|---|---|---|
| Instructions | About 6,500 ([1220](1220-one-thread-and-lanes-again.md)). By stepping, an order takes about 2,500, a fill 3,000, and reading ahead for each 700 to 900 | 650. We added about 1,200 simple ones to each record, and they took 118 ns |
| Cold lines that are read ahead | 19.1, of which 2.1 are not used | 210, at the 11 that C takes for one here. The profile has 19% |
| Their first uses | 17 | About 170, by the profile |
| The rest | One unforeseen miss, wrong guesses at branches, and code that is not in the cache | About 370. We could not divide it, since the machine has no counters |

So a hundred instructions are worth 0.7%, and a line 1.6%. A third would take all of 2,500 instructions and ten lines. We read the compiled code of seven of the dearest methods of a fill and a request, and found the rules' own arithmetic and little waste.

## What is in the product

| Step | Its tape, on Zen 5 | Time against the step before |
|---|---|---|
| Resizing an index fetches its three blocks and the owner's row together | Crash | 0.99, together with the doubtful senders below |
| Touched accounts are noted only while a risk role follows them | Crash | 0.99 |
| Tags' and nonces' rows are written and weighed with constant columns. Closing a page is read ahead, and a fill's tag is unpacked on the second thread | Web | 0.94, together with the step before |
| The names that join a line are read ahead, a proposal that is too late fetches only its account, and a line's last search is remembered | Thrice | 0.98; 0.99 against none of the steps |

Only the third is beyond the noise by itself. Proposals also no longer end a batch by their length, which was not timed apart.

| All of them, against the build before | Zen 3 | Zen 5 |
|---|---|---|
| Crash | 0.99; 1.03; 0.99 | 0.98; 1.00 |
| Target | 0.98; 1.00; 0.99 | 0.98 |
| Thrice | 0.99; 1.00; 0.98 | 0.98 |
| Web | **0.93; 0.96; 0.93** | **0.93** |

On the web the second thread took 6 to 15% longer, which is 15 to 35 ns, and the first 190 to 260 ns less. Nothing else costs more, and there is no new thread.

## The timed process of `bench --core-only`

908eb3d2 recorded the tapes. Three copies of each build ran side by side on a quiet Zen 3 machine, on three processors each, and that was done three times. All ended on one chain for each tape. These are wall nanoseconds for a request.

| The median and the range of nine | 908eb3d2 | Before these steps | With them |
|---|---|---|---|
| `crash.toml` | 1,631 (1,558 to 1,896) | 1,635 (1,497 to 1,771) | 1,648 (1,544 to 1,833) |
| `target.toml` | 1,451 (1,335 to 1,570) | 1,601 (1,421 to 1,675) | 1,567 (1,400 to 1,650) |
| Processor time, by the medians | 2,323 and 2,132 | 2,278 and 2,274 | 2,358 and 2,234 |

**We do not know why 908eb3d2 is quicker on the target.** In turns it was within 2% of a build with these steps and batches of 43, so the cause may be compiling or the second thread.

Two earlier sittings ran one build after the other, and looked worse. In the first, the crash took 1,422 to 2,224 with these steps and 1,424 to 2,857 without, with medians of 1,787 and 1,599. The web took 3,227 to 5,496 and 3,511 to 7,166, with medians of 4,239 and 3,663.
In the second, a build with batches of 43 took 2,186, 2,089 and 1,678 on the crash, and 908eb3d2 1,433, 1,539 and 1,418. On the target they took 1,453, 1,814 and 1,622, against 1,643, 1,457 and 1,514.
The crash's difference showed neither in turns nor in the runs side by side, and we found no cause. The web was not run side by side, so its gain rests on the turns alone.

## What lost

Each is against the build without it.

| Idea | Zen 3 | Zen 5 |
|---|---|---|
| Batches of 32, which end at 3 KB | Crash 0.99, 0.95 and 1.01. Thrice 0.99, 0.98 and 0.99. Web 0.94, 0.93 and 0.97 | |
| Batches of 43, which end at 3 KB | | Crash 1.04 and 1.02. Thrice 1.01. Web 1.02 |
| Batches of 128 | Crash 1.10, 1.06 and 1.13 | |
| Handing the transcript over after every 64 records, so that it takes less of the cache | Crash 1.02, 0.96 and 1.00. Thrice 0.99 | |
| Going on down long queues for the next batch | Crash 1.03, 0.98 and 1.03 | 1.02 |
| Valuing ahead the senders whose margin is in doubt | Crash 1.02, 0.96 and 1.01 | 1.00 |
| Fetching no cash for a book that uses none | Crash 1.03, 0.97 and 1.02. Thrice 1.00, 0.99 and 1.00 | 0.99 |
| Lists of a large account's orders by book, for mass cancels | Thrice 1.02, 1.00 and 1.02 | Target 1.04, and 1.01 once a search erases what has gone |
| `-XX:-ClipInlining` | Crash 1.02, 0.97 and 1.02 | 0.97; 1.01 |
| That, and forcing it to inline 40 methods | | 1.04 |
| Objects aligned to 8 bytes | Crash 1.01, 0.98 and 1.01 | 1.03, with compressed references |
| Plain loops and AVX2; deeper inlining; compiling sooner; later | | 1.01; 1.02; 0.99; 1.07 |

The best batch depends on the processor, so it stays at 64. A replica's warm-up cost 1.5% here, and not the 6% of [512](512-compiling-a-replica-in-small-pieces.md).

A thread that reads ahead was not built again. It lost in [310](310-where-the-gap-to-the-prototype-lies.md), and a chase through 4 MB still takes 150 ns a step here, so no shared cache can hold its lines.

## What stands in the way

1. **Instructions are about half of the time.** A second, fused copy of the rules for plain orders might save 2,000, or 14%, by a count on paper. It was not built, since that is too little for writing the rules twice.
2. **A maker's mass cancel reads its whole index.** That is 7 lines for each record of the target, and reading a second index as well cost 5%. The lists lost because they lead to the rows of orders that have gone.
3. **A batch outgrows Zen 3's caches.** Batches that size themselves might gain 1% there on plain orders, and 5% on the web.

None of these gives a third. Only [lanes](1010-lanes-under-unchanged-rules.md) have, on the crash and for three times the processor time.

## Wrong guesses

- That each narrow burst costs its whole 300 ns. Two ways of having fewer gained nothing.
- That stale proposals are dear. Two more proposers raised the share of liquidations in the profile only from 9.4 to 11.4%.
- That calls are a fifth of the instructions and could be inlined away. The larger pieces were slower.
