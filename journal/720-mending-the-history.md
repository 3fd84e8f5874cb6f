# 720: Mending the history in place

## Problem

Release 0.4.0 could [leave a transfer out](bugs/WB2-a-transfer-was-missing-from-the-ledger.md) of the database, write wrong events for a quote, and [take a dump twice](bugs/WB18-restoring-the-database-doubled-deposits.md). A mended role writes only new records, so those rows would stay wrong.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| Give the role an empty database | Everything older than the retention period is lost |
| Move `progress` back, and let the role write the rows again | The history is short of days until it has caught up. If the oldest records expire meanwhile, it is stuck for good |
| Look only for records with a `Once` | It would mend this bug and no other |
| Replay the kept stream in a command, and change only the rows that differ | Chosen |

## How it works

The command uses the role's own `CertifiedReplay`, with one checkpoint that it asks the witnesses for at its start. So it writes only certified rows, and replays twice if they are too many to hold.

No large table has an index by record, so a query for each batch would read the whole table each time. Each table is sorted once instead, in one snapshot, and read beside the replay. A surplus row is deleted by its physical address, which also tells two equal rows apart.

Two runs at once would both add a missing row. So each change takes the next number in `mendings`, and a run stops if that is taken. Its time on a large database has not been measured.
