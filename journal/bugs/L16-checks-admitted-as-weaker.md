# L16: Five checks that journal 191 admits were made weaker

Status: partly fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

[Journal 191](../191-the-evidence-for-the-first-design.md) lists them.

## Cause

Each followed a change of the system.

## Fix

| Check | Now |
|---|---|
| A flipped bit in the index of orders is found | Back, as a demand on the scrubber, since a mass cancel no longer reads the whole index. It failed, which was [P9](P9-idle-damage-to-an-index.md), and passes since that was fixed |
| Later readiness excuses more | A recovery has a time limit ([L11](L11-a-recovery-had-no-time-limit.md)) |
| The theft search allows an atom in each fill of a liquidation on a fractional book | Now as strict as it can be: it allows exactly the fractions by which the fills were rounded, and nothing for a fill that is worth whole atoms. With no allowance it would be false. Two buyers each pay half an atom less for halves of a position, and only charging one of them more than its price would mend that |
| `put-back` asks less of the slicing attack | Not restored. The first form asked that a core with one defect put back be robbed of a tenth, which is not known to be possible. The real search stops at any gain, and `put-back` insists that it finds one there |
| `TwinReplicaTest` does not ask that a later gateway listens at every instant | Gone with the first design: a front end's twin no longer stands down, and both must serve |

## Test

`OrderIndexTest.noFlippedBitSurvivesARoundOfScrubbing`. `RoundingTest` shows the atom.

## Cost

None.

## Still open

One check that the search for theft still bites asks for any gain from an old defect, where its first draft asked for a tenth. That much may not be there to find, and no bug of the venue hides behind it, so there is no test to fail.

The outside test of the later mends named two more. The table of commands' faults no longer kills a command just after it has taken its turn. `OutputFlowTest` no longer pauses the whole process, since the clock that such a pause misled is gone.
`UpgradeFaultsTest` and `FileCommandFaultsTest` run only with `-Dmeridian.table`, so no ordinary build runs them.

## FIX repeats

When FIX delivery began to [go by receipts](../890-fix-delivery-by-receipts.md), the outsider let any report come again once its session's engine had begun its numbers again or filled a gap. The manual repeats only reports that have no receipt.

The outsider's firms now follow each receipt with a TestRequest of their own. Its answer is sequenced, so it shows that the receipt has not died with its front end, and only then is the receipt recorded.
A repeat that nobody rejected must then follow a doubt, and have a copy between the last receipt before that doubt and its connection's Logon (`Repeats`). `self-test-2` plants a repeat of a report that has a receipt.

Three things are still allowed that the manual does not promise. A report may be repeated although the engine asked for it too, or twice for one doubt. A probe reads only parts of its stream, so its repeats need only a doubt.

## How a connection ended

The outsider's model takes `afterCut` in `LoggedIn` from the venue, unless the login displaces another, because its record does not say how each connection ended. Only `ResentOrdersTest` and the differential test check that field.
