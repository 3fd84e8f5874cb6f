# 331: The archive packs its messages as differences

## The problem

At 205,000 requests a second of `crash.toml` the two snapshotters' archives took 0.83 of a processor, more than any other stage of output. LZ4 was 0.31 of that. At 600,000 they would also write 244 MB a second to the disk on which the sequencers wait.
Their batches grew by copying arrays of up to 32 MB, and that garbage helped to bring on full collections of 100 to 190 ms.

## Options

[output-costs](../experiments/output-costs) played 1.5 million requests of the fall, which make 551 bytes of output each. The times are the writing thread's processor time for a request, from sorting to forcing, on a busy machine.

| Step | ns | Bytes stored |
|---|---|---|
| LZ4 | 1,360 to 1,680 | 203 |
| Each word as its difference from the last message of its kind, with batches outside the heap | 1,130 to 1,240 | 215 |
| A difference may lie in the upper half of a word, and batches are arrays of words | 860 to 900 | 152 |
| The same with pages of 8 KB in place of 12, beside LZ4 on a quieter machine | 630 to 690, against 1,430 to 1,480 | 154 |

**Our first guess was wrong twice.** We expected 25 bytes a message and a third of the time. But most messages have four bytes of small fields in the middle, so every later field lies across two words, and a small change in it
looks like a huge one. And a loop over an Agrona buffer checks its bounds and reloads its fields at each word, which a loop over an array does not. The third line mends both at once. The size is all due to the first; the time was not measured apart.

We did not try these:

- **Zstandard.** It is slower than LZ4, and time was the problem.
- **Leaving the messages in the order in which they were made.** It would save the 30% that sorting and gathering take. But a trader's history would then take one read of the disk for each message.
- **Archiving market data on only one snapshotter.** A resuming subscriber would then depend on one node.

The packing is 250 lines of our own in place of a library. No library that we know uses the fact that all these messages have a fixed layout.

## What it costs

Reading is slower. Finding one session in a chunk took 17 to 21 µs with LZ4, and at first 48 to 55 with packing. Smaller pages and a decoder that works on arrays brought it to 24 to 28. Verifying a chunk takes 15 to 22 ms, and took 12 or 13.

The batches are on the heap again, and can grow to over 300 MB in a burst. The replica now counts them as alive, since the heap's keeper would otherwise take that growth for garbage and stop to collect it. We did not measure how many collections that spares.

## Damage

LZ4's input had a checksum, which the reader checked after unpacking. Now the messages are never laid out whole, so a flipped bit in the table of previous words would have made a wrong page with a true checksum.
Each page's entry in the index therefore has the sum of its messages, taken from the very words that were packed. `PagePackingTest` damages that table.

## What is left

Of the 870 ns, packing takes 43%, waiting for memory 19%, the kernel 15% and sorting 10%. At 600,000 requests a second that is half a processor and 91 MB a second for each snapshotter.
