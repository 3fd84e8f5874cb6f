# 1461: Tags in mapped files

## The problem

Beyond 39,000 tagged orders a second, the default heap refuses the busiest accounts ([TG1](bugs/TG1-tags-stopped-the-venue.md)), and a tag that has been forgotten can make a second order ([RC7](bugs/RC7-a-resend-after-two-minutes-filled-again.md)).
[Journal 1200](1200-five-minutes-whatever-the-load.md#an-index-on-disk) costed an index on disk, and supposed that every new tag would need a read or a filter. Nothing had been built.

## What was built

The present index is already such a filter. It takes 14 of a tag's 55 bytes, and leads to an entry only if 34 bits of the hash agree. Entries are written nearly in order, and are read only for a duplicate and when they leave.
So the index could stay in memory and the entries go to disk, with no change of any rule, hash or snapshot. The venue would then be told of a far larger room than its heap.

[The experiment](../experiments/tags-on-disk) does that to the real core, by mapping files over its flat memory. It gave the core 24 million tagged orders from 60,000 uneven sessions, and the memory was full after about 15 million.
Each mode ran three times on a virtual AMD EPYC with ext4, two modes at a time and with no other work. The host withheld 5 s of processor time in the first run of the two cached modes, and at most 0.6 s in the others.

| Nanoseconds an order, by the clock | While it fills | Once it forgets | Longest pause, in ms |
|---|---|---|---|
| In memory, as now | 1,735; 1,811; 2,004 | 1,945; 2,179; 2,173 | 6; 1; 4 |
| Entries in a file, all cached | 2,018; 2,027; 1,939 | 2,385; 2,092; 2,157 | 33; 2; 4 |
| The index too, all cached | 2,235; 2,172; 2,090 | 2,414; 2,262; 2,086 | 34; 4; 2 |
| **Entries in a file, about a quarter cached** | 3,634; 3,603; 3,569 | 6,040; 4,675; 4,957 | 7; 4; 5 |

The last mode was stopped after 70 s, with 18 to 19 million orders and about 470,000 reads from disk. No order was rejected in any run.

## Why it was not kept

A file costs little while it is cached, but then it saves no memory. Once it does save some, an order takes two to three times as long, and the core carries only 165,000 to 215,000 a second. The rates for which the disk was wanted are higher than that.
We had expected reads only when tags are forgotten. But most came while the memory was still filling. The likely cause is that a session's open page lies wherever it was begun, so each quiet session's next entry fetches an old page of the file.

It would also be the wrong kind of limit. Today the busiest accounts are refused, and everybody else trades at full speed. With the file, those accounts would have every witness wait for its disk, and a disk that stalls would stop that replica's core.

It does not end RC7 either, since the index still grows with every tag. At best it holds four times as many in the same memory.

## What might still work

Open pages could stay in memory and be copied to the file in order once they are full, and another thread could read pages ahead of their leaving. Both change how `TagPages` lies in memory and how snapshots copy it. Neither was tried.
