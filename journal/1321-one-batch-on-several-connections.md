# 1321: One batch on several connections

## Problem

One PostgreSQL process did all the writing, because a batch's rows and the number of its last record had to share a transaction. Several connections cannot share one.

## Options

| Option | Result |
|---|---|
| Two-phase commit | Not built. It needs a server setting that is off by default, and the prepared transactions still become visible one by one |
| Fill a table for each batch, and attach it | Not built. That makes two tables a second |
| Row security with `sequence <= progress` | Not built. It would keep `fills` a table, but superusers would see half a batch, and `pg_dump` refuses such tables to everybody else |
| **Parts commit first, and views hide what lies beyond `progress`** | Chosen. One commit still decides what readers see |

## How it stays whole

1. The batch's own transaction moves `progress`, and so keeps every other writer out.
2. Each part takes a shared advisory lock, checks that this transaction is still running, and commits its rows with a row in `unfinished_parts`.
3. The batch's transaction deletes those rows, checks their count, and commits. Its record lies later in the same log, so the parts need not wait for the disk.
4. Whoever holds `progress` next first ends any process that has the shared lock. A part that comes later finds its transaction gone. If `unfinished_parts` has rows, all rows beyond `progress` are deleted.

## What went wrong

The first version deleted a failed batch's rows in the transaction of the next. The new parts then waited for the keys of those rows, while that transaction waited for the parts. No row was ever wrong, but the history stood still for good.
Our test passed, because its writer began with an empty batch, which cleaned up. The first run of [the drill](../experiments/history-writer/Kills.java) stalled at record 145,855. The deletion now commits by itself, and the test begins with the very rows that were left.

With the same seed, the drill then passed. Two writers raced over 1.5 million records and through the change of layout, while a reader held 1,172 snapshots against sums made from the tape.
It killed writers 21 times, of which 9 left parts behind, the whole server 15 times and one of its processes 4 times, and it ended 14 connections. No run has cut the power.
