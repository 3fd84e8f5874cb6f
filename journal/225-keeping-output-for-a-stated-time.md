# Keeping output for a stated time

## The problem

A shortage of room was answered by deleting, and receipts decided what could go. Four rounds of patches each left a way to lose a fill
([K5](bugs/K5-undelivered-output-was-dropped-by-size.md), [K20](bugs/K20-the-stream-grows-without-snapshotters.md), [R28](bugs/R28-a-brief-full-disk-left-one-copy.md)).
Under default settings the audit trail went after 55 minutes of peak, and an unfetched fill after less than a weekend ([U15](bugs/U15-history-went-too-soon.md)).

## Options

Only the last was built. The others fail by argument or by arithmetic.

| Option | Verdict |
|---|---|
| Keep receipts, and mend the next hole | A receipt shows that a front end wrote to a socket, and a stock client sends none. Undelivered output has no bound either, so the choice between losing and stopping remains |
| Make old output again by a replay, on demand | A day at peak is 26 billion records, or about fourteen hours of replay. It remains a means of repair |
| Let a node stop when its disk is full | Nothing is lost, but the venue stops without warning, with orders resting and no way to close a position |
| Keep everything for a period, and refuse input when room runs short | Chosen |

## What that needed

- **The period is state, not a setting.** Otherwise one edited cluster file would delete what the other nodes promise to keep.
- **It is counted in running time.** By the calendar, a long outage or a clock that stepped forward would expire everything at the first tick.
- **A full snapshotter waits.** History goes only behind two archives, so every shortage ends as a growing stream, and only the stream's disks need a gate.
- **There are two marks.** A rejection is a record too, so rejecting orders still fills the disk. At the second mark the front ends let in only operators.
- **Nobody is liquidated at the second mark,** since nobody can trade or close. We first forgot that the core calls the roll by itself when no risk replica is current, which is just what a waiting snapshotter causes in the compact layout.
- **What is past the period goes before any order is refused.** At first `retain_messages` could hold expired history on a low disk.
- **Market data has chunks of its own,** which go by size. It is most of the output, and a subscriber can start again from a picture of the book.

Receipts, thinning, the marks of output given up for room, and `drop_unarchived_history` were deleted.

## Cost

Disks must be sized for the period: [sizing.md](../docs/sizing.md#disk) has the figures. A venue whose disks are too small now refuses orders, where it used to lose history.
