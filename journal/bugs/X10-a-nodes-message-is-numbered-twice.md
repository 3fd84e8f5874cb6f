# X10: A node's own message can be numbered twice after a put-back

Status: open.

Found by: a review of the limits that the manual admitted.

## How it showed

A node runs through a `put-back`, although the runbook stops it, and has not heard that its last batch was committed. It sends the batch again, and its own messages in it get second numbers. Traders' requests do not, since their IDs are rebuilt.

## Cause

Blocks do not say from which batches they came, so a put-back cannot rebuild the submitters' batch numbers. Separately, only the last 8,192 submitters of a node are remembered.

## Fix

None was built. These were weighed by reading:

| Option | Why not |
|---|---|
| The submitter drops its doubtful batches when the term leaps | It cannot tell those that were committed from the others, so it would lose messages while believing them sequenced |
| The node halts when the term leaps | The record of an operator's action is sent again by the next process, under the same batch number |
| Repeats are recognised by their bytes | Reports on disks rightly repeat, and numbering would have to change at a final cluster version |
| Blocks name their batches | This is the fix. It changes the blocks' format and digests, for every reader, backup and archive, behind a final cluster version |

## Test

`NumberingTest.aNodesMessageThatWasPutBackIsNotNumberedAgain`, which is expected to fail.

## Cost

None.
