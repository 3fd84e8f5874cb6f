# D20: `put-back` on several members at once made different checkpoints that passed for the same history

Status: fixed.

Found by: a model's review of the sequencers, by reading.

## How it showed

By reading, and then in a test. Three members had lost their disks, and two reached only a relay that was behind. All three took the command, and the two could outvote the one that had every record.

## Cause

Any member could put records back if no other had a better log, and logs are often equal. Each put its checkpoint two entries beyond its log. Raft takes logs that end in the same place to be the same, so none gave way to another. One member that was asked twice could also replace its first checkpoint after the others had fetched it.

## Fix

Of the members with the best log, only that with the lowest ID takes the command, and `meridian status` names it. All members must answer, and no log moves while nobody leads, so they agree on which that is. If it is asked again before it is done, it goes on with the checkpoint that it has made.

## Test

`RelayAheadTest.onlyOneMemberPutsRecordsBackWhenAllAreToldToAtOnce`, which failed before. Asking one member twice has no test; a review did so four times, and one answer came each time. That review found D24. There is no reproduction.

## Cost

That member must reach the relay. If only another does, the operator has to mend the network first.
