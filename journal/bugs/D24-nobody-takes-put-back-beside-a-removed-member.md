# D24: When the best log is that of a removed sequencer, nobody takes `put-back`

Status: open.

Found by: a reviewer of the fix for D20.

## How it showed

In a review of D20, three times of three. One of four sequencers was removed but stayed in the cluster file, and then the three members lost their disks. All four named the removed one as the sequencer to ask.
It refused, because it is not a member. The others refused, because it has a better log.

## Cause

The guard counts a removed sequencer's log as the best, and so does `put-back` on a wiped member, which takes everybody in the cluster file for a member. But only a voter can spread a checkpoint.

## Fix

None was tried, for lack of time. A member could start from the removed one's checkpoint, and put its own beyond that log. Meanwhile the runbook has the operator start that sequencer with an empty directory, which worked each time, but needs a relay that has every record.

## Test

`RelayAheadTest.recordsArePutBackAlthoughOnlyARemovedMemberHasKeptItsDisk` is expected to fail. It has four members: remove the leader while trading, wipe the other three, start all four and ask each. If the leaver was dismissed before it was sent its removal, it takes the command, so the test then sets the scene anew.

## Cost

None.

## Still open

If every member loses its disk and a removed sequencer that is still in the cluster file keeps its own, no sequencer takes `put-back` until that one is started with an empty directory, and then only if a relay holds all of history: `RelayAheadTest.recordsArePutBackAlthoughOnlyARemovedMemberHasKeptItsDisk`.
