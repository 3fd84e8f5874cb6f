# D24: When the best log is that of a removed sequencer, nobody takes `put-back`

Status: fixed.

Found by: a model's review of the fix for D20.

## How it showed

In a review of D20, three times of three. One of four sequencers was removed but stayed in the cluster file, and then the three members lost their disks. All four named the removed one as the sequencer to ask.
It refused, because it is not a member. The others refused, because it has a better log.

## Cause

The guard counts a removed sequencer's log as the best, and so does `put-back` on a wiped member, which takes everybody in the cluster file for a member. But only a voter can spread a checkpoint.

## Fix

The member with the best log among those that vote takes the command, and `meridian status` names it. If a removed sequencer has a better log, that member fetches its checkpoint, goes on from there with the relay's records,
and puts the result beyond the removed one's log. It takes the members from there too, so the removal stands. It refuses unless the removed one says that a relay holds more than its log would give.

## Test

`RelayAheadTest.recordsArePutBackAlthoughOnlyARemovedMemberHasKeptItsDisk`, which failed before. It has four members: drop some history, remove the leader while trading, wipe the other three, start all four and ask each. Exactly one must take the command, and the three must then trade on.
If the leaver was dismissed before it was sent its removal, it takes the command itself, so the test then sets the scene anew.

## Cost

None. A sequencer that was down when it was removed never heard of that. If every other disk is then lost, no record of the removal is left, so it takes the command and is a member again, as a test saw.
