# 021: The stream goes to memory first, and to disk in small steps

**Problem.** At peak the stream is 16 MB a second, kept by three sequencers and two relays. On one machine that is the
disk on which every order waits for an fsync. The design had replicas tail memory-mapped segments. We wanted to know what
that does to an append, and to the fsync.

**Method.** `experiments/stream-storage/Storage.java`: five writers in step, 8 KB 2,000 times a second, 64 MB segments,
beside three Raft-like logs that each fdatasync 1,000 times a second. Ext4 mounted with `discard` on a virtual disk. One
run of 14-18 s each, while others used the machine. Microseconds.

| How the stream is written | Append p99 | Append worst | Fsync p99 | Fsync p99.9 |
|---|---|---|---|---|
| Not at all | | | 694 | 1,623 |
| `write()` inline, forced when the segment is full | 41 | 6,365 | 66,037 | 124,969 |
| Stores into a fresh mapping, the same | 11,390 | 31,686 | 39,065 | 101,672 |
| Stores into recycled, pre-touched mappings, the same | 26 | 1,004 | 57,746 | 154,517 |
| Ring in memory, background `write()`, the same | 24 | 3,338 | 52,191 | 102,820 |
| Ring, forced every 4 MB | 19 | 341 | 6,438 | 46,376 |
| Ring, forced every 1 MB | 19 | 536 | 2,393 | 35,918 |
| **Ring, forced every 256 KB** | 19 | 261 | 882 | 34,323 |
| Ring, direct I/O of 256 KB | 21 | 546 | 826 | 14,220 |

Something still cost 34 ms. It was deleting old segments. With the ring forced every 256 KB, on a busier machine:

| Old segments are | Fsync p99 | p99.9 | Worst |
|---|---|---|---|
| Kept | 1,715 | 4,783 | 7,974 |
| Deleted (two runs) | 8,551; 10,496 | 56,815; 46,380 | 71,658; 56,858 |
| Renamed and overwritten | 1,844 | 6,338 | 29,783 |
| Shrunk by 1 MB for each 1 MB written (two runs) | 1,036; 1,459 | 1,663; 2,618 | 3,273; 5,618 |
| **Shrunk 1 MB at a time, forcing each step** | 1,168 | 2,186 | 5,010 |
| Shrunk 256 KB at a time, forcing each step | 2,002 | 4,631 | 9,878 |

**Choice.** A ring in memory, which relays share with replicas through tmpfs; files written behind it and forced every
256 KB; files unlinked and then shrunk. `SharedDisk` has the two rules, and snapshots and the output archive follow them
too. No reader maps a segment, so truncating or wiping one cannot give anybody a SIGBUS.

Direct I/O was as good or a little better (with nothing deleted: p99 678, against 1,715 just before it). We left it because a
trickle needs padded writes and every catch-up would read the disk instead of the page cache. It is the next thing to try.

**Wrong guesses.**
- We expected the append to be the danger. Only fresh mappings made it so; plain `write()` would nearly have done. The
  harm was to the bystander, by a factor of a hundred.
- We wrote the log to force every 1 MB, thinking that small. The five copies are identical, so they all reach it at once.
- We expected deleting one file at a time, in the background, to be gentle enough.

Leaving writeback to the kernel was not measured; it should be the 64 MB case with larger bursts.
