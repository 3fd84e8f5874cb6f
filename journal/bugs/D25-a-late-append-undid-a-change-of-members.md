# D25: A late copy of an append made a sequencer forget a change of members that its log still held

Status: fixed.

Found by: a search for the cause of P11, by reading Ratis 3.2.2.

## How it showed

Only in a test. A newcomer was sent an entry, then its admission, and then the first entry again. Its log still ended with the admission, but it no longer took itself for a member.
Such a newcomer does not stand, and if its log is the longest nobody else can have its vote. An old member in that state would count majorities among the wrong members.

## Cause

On each append Ratis forgets every change of members from the append's first entry on, and learns those in the append. It keeps later entries if the append agrees with its log, and does not look at them again, even when they are committed.
A leader sends no entry twice on one link. But what it sent on a link that it has given up can arrive after what it sent on the next. Ratis refuses that only if it knows the first entry to be committed.

## Fix

A member refuses an append that its log already holds, if the newest change of members lies beyond it (`RatisServer`). That closes the link, and the leader at worst probes again.

## Test

`FranchiseTest.aLateCopyOfAnAppendDoesNotUndoANewcomersAdmission`, which failed before.

## Cost

None that can be measured: one comparison for each append.

The tests that reached into Ratis [went with it](../1040-the-sequencer-runs-its-own-raft.md). `RulesTest.aNewcomerStandsOnlyOnceItIsAdmittedAndALateCopyDoesNotUndoThat` has their place.
