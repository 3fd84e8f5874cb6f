# D1, D11, S12: An election during a change of members replaced an acknowledged order, and a set that could not work was accepted

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed

With one slow disk and one election while five members became three, two leaders committed different records under one number. `members --set` also took a single name, or a set whose majority was dead, and the venue stopped for good.

## Cause

A new Ratis leader's first entry keeps only the new half of a joint configuration, without waiting for the joint entry to be committed. That is safe only if every old majority meets every new one. The leader passed on any set that it was given.

## Fix

`MemberSteps` adds, and then removes, one member at a time, and Ratis is told which set each step starts from. Before each step the leader checks that the present set, the next and the last each have a majority that is ready, and that every newcomer answers. Fewer than three are refused. A leader that is to be removed hands over first.

## Test

`MemberChangeTest` has the schedule that lost the order, the steps and the refusals, and all three failed before. `MemberStepsTest` goes through every pair of sets of six. `RandomMemberChangesTest` interrupts changes with slow disks, partitions and kills. `docs/models/members.pml` holds for four members (388,480 states) and five (1,287,398), and fails when several change at once. The reproductions of D1, D11 and S12 say that the bugs are gone. That of D1 now meets a refusal, so it is the model and the random faults that reach the window.

## Cost

A change takes two entries for each member that comes or goes. A cluster can no longer shrink below three.
