# X10: A node's own message can be numbered twice after a put-back

Status: fixed.

Found by: a review of the limits that the manual admitted.

## How it showed

A node ran through a `put-back` or a promotion, and had not heard that its last batch was committed. It sent the batch again, and its own messages in it got second numbers.

## Cause

Blocks did not say from which batches they came, so the submitters' batch numbers could not be rebuilt from them.

## Fix

Once cluster version 5 is final, a block names each batch that has a node's own messages. The names lie between the last record and the timeline, where no reader looks, so only the sequencers had to change. A submitter's ID is a secret, so the block has 54 bits of its SHA-256.

These were weighed by reading:

| Option | Why not |
|---|---|
| The submitter drops its doubtful batches when the term leaps | It cannot tell those that were committed from the others |
| The node halts when the term leaps | The record of an operator's action is sent again by the next process |
| Repeats are recognised by their bytes | Reports on disks rightly repeat |

Only the last 8,192 submitters of a node are remembered, as before.

## Test

`NumberingTest.aNodesMessageThatWasPutBackIsNotNumberedAgain` and the two after it, and `resend.pml`. The first was expected to fail before.

## Cost

Each such batch costs one SHA-256 and 16 bytes of stream.
