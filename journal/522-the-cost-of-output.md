# 522: What output costs, and what did not cut it

## Problem

On one machine `crash.toml` fails for want of processors, and on separate machines each witness sent 170 to 260 MB a second. A request of its fall makes 3.5 responses, 1.6 messages of the feed and 2.4 clearing reports.

## Where the time goes

[output-path](../experiments/output-path) plays that output through two roles, two front ends and recording clients, on one thread. All figures are processor time on a busy machine.

| | For a message | At 300,000 requests a second | The largest parts |
|---|---|---|---|
| Drop copy | 1,750 to 1,950 ns | 1.3 processors | The firm's reading and recording 36%, writing FIX 27%, the kernel 10%, checksums 7% |
| Market data | 670 ns | 0.3 | Keeping the newest messages 25%, the kernel 13%, comparing the two copies 5% |
| The archive, by [output-costs](../experiments/output-costs) | 150 to 185 ns | 0.7 for both snapshotters | As in [331](331-packing-the-archive.md) |

A fill is 356 bytes of FIX in 30 fields. At some 40 instructions a field on each side, and two a cycle, that is about 400 ns for both sides, and the kernel adds 160. So even perfect code would save under one processor of 32.
The desks and the load take 14.

## Tried

| Change | Result |
|---|---|
| FIX numbers and separators read a word at a time | 560, 540 and 503 ns to read a fill became 485, 655 and 479. Kept, for a gain of perhaps a tenth |
| Timestamps kept for a millisecond, one division for AvgPx, and the position in a register | 380, 369 and 368 ns to write one became 342, 455 and 328, with the same bytes. Kept |
| Both, over the whole path | 1,755 and 1,846 ns became 1,713 and 1,638 |
| A conflated book sums its state only when that changes | Those sums were 9% of the feed's whole path with every book conflated, in two profiles, and are gone from three. Times were too noisy to show it. Kept |
| A search of price levels without branches | 13 to 14% of that path became 25 to 27%, since each step then waits for the last one's cache miss. Dropped: `branchless-search.patch` in output-path |
| The archive's packing on the links to front ends | Not built. See below |

**We guessed that reading would halve,** since a loop over digits should be mispredicted. But every report has the same fields with much the same lengths, so the processor had learnt them.

[live-packing](../experiments/live-packing) compared packing with LZ4 on output in the order in which it is made:

| A message of | Bytes | Packed | ns to pack and unpack | LZ4 | ns |
|---|---|---|---|---|---|
| Responses | 106 | 30 | 71 and 58 | 40 | 141 and 39 |
| The feed | 88 | 32 | 61 and 48 | 33 | 110 and 25 |
| Drop copy | 171 | 52 | 107 and 83 | 60 | 213 and 61 |

Packing would save a quarter of the time and up to a quarter of the bytes. That does not pay for a second format beside the LZ4 that all links between machines have.
