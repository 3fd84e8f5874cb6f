# 044: Cursors and an index for each account take a third off the core

**Problem.** Seventeen copies of the core took 11 of one machine's 32 hyperthreads at peak, and [042](042-making-the-core-cheaper.md)
had run out of small changes. The aim was half the cost. **It now costs about two thirds, and the goal of 500 ns a message is
still missed.** Outputs, hashes, chain values and snapshot bytes are unchanged, so the recorded histories stand.

**Method.** As in 042: several builds in one JVM take the same traffic in turn, in batches of 125, and their chains must agree.
*Cold* sweeps 3 MB through the cache before each batch. Java 25 with a replica's options. Differences under 3% are no finding.
Compare only within a line. The guest has no performance counters, so we counted instructions by single-stepping the compiled
code with `ptrace`. That covers only 110 to 280 messages a time, and is good to perhaps 15%.

**What the count showed.** A message took about 6,300 instructions, where we had guessed 3,500. A generated decoder spends 16
on a field and an encoder 12; the library's hash about 150 on each message in or out; and every write to a row found its slab
again. After the first three changes below it took about 4,400.

On a quiet machine, each build in JVMs of its own with its own options, two runs:

| ns a message (cold) | Before | After |
|---|---|---|
| A million orders | 954 (1,077); 1,179 (1,345) | 632 (717); 727 (819) |
| Five million | 995 (1,155); 1,165 (1,336) | 673 (790); 681 (797) |
| 90% on one book | 907 (1,019); 1,013 (1,143) | 568 (664); 641 (736) |
| 15% of limit orders cross, as in a sell-off | 1,224 (1,402); 1,252 (1,439) | 804 (954); 910 (1,079) |

With thirty JVMs at once, so that every hyperthread is busy, the medians were 1,370 (1,564) before and 932 (1,127) after. There both
builds took turns in each JVM, so both ran without compressed references. A first try with a JVM for each build gave 1,004 and 918;
we distrust it, since nothing kept the new build's JVMs from finishing early and leaving the machine to the old.

The cost inside a whole cluster was not measured here.

**Kept,** in order, with a million orders on a busy machine.

| Change | Before | After |
|---|---|---|
| Cursors and tickets; `OrderIndex` in place of the chain of references and the lists by owner; an order remembers its holding | 1,264 | 1,048 |
| Frequent messages read and written at their offsets; rapidhash without bounds checks | 1,048 | 906 |
| One size of slab for everything; seals summed in Fletcher's way, to the same value | 755 | 718 |
| No compressed references (separate JVMs, side by side) | 1,014; 1,157 | 970; 996 |
| A new order's fields hashed at once; the worst unit margin kept with the instrument | 852; 827 | 827; 830 |
| Requests copied 64 bytes at a time, whatever their length | 687; 709 | 664; 662 |
| Crossing traffic: no exact margin for most orders that add no exposure; positions listed once | 872 | 836 |

The index is a trade-off. An order no longer touches two neighbours by owner and a directory, but a mass cancel on one book
reads the account's whole table: 24 to 256 bytes for each of its open orders, in sequence. That is about 2% of peak's
profile. A table that doubles is rebuilt at once, which for an account with a million orders should take tens of
milliseconds (reasoned). A million orders now retain 249 MB, against 374.

Our own copy of rapidhash goes against using libraries. `RapidhashTest` holds it to the library's values.

**Not kept.**

| Idea | Without | With |
|---|---|---|
| Touching each place as it is worked out, with no lists ([experiments](../experiments/core-prefetch-fused)), together with an exact word-by-word copy | 967 | 1,085 |
| Reading 64 requests ahead; 32 (cold) | 843 | 889; 910 |
| Sorting requests for reading ahead without a branch | 664; 662 | 680; 692 |
| Direct calls for new orders and cancels, in place of the table of handlers | 664; 662 | 671; 679 |
| Less inlining, three ways, so that the hot code is smaller | 827; 830 | 809 to 842 |
| Index tables half full; half the buckets for levels; not reading ahead instruments, or a cancel's directory entry | 732; 688 | 719 to 760 |
| Checking only the words of a row that are in use | 732; 688 | 719; 730 |

A bound that rejects without the exact margin would have decided 18% of its calls at peak and 2% in the sell-off, so it was not built.

**What the rest is.** Leaving parts out, from 704 ns (442 with everything cached): seal checks 661 (397), hashing input and
output 681 (399), every seal and hash 585 (333), reading ahead 1,246 (382). So **even with no integrity work at all the goal
would be missed**, and a new definition of the chain would buy under 10%. Some 260 ns is memory: about thirteen lines in nine pages a
request (counted by hand). Independent loads over 256 MB cost 10.5 ns each here, and four in one page 24.5 together. The next
step would be to keep each account's row, index, holdings and orders in pages of its own, or to leave the heap.

**Wrong guesses.** We expected cursors alone to halve the cost; they gave 17%. We expected work between the loads of reading
ahead to hide in their shadow, though 041 had found otherwise; it again kept too few in flight. We expected the size of the code to matter.
