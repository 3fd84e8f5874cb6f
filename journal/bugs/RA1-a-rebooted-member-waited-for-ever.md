# RA1: A rebooted sequencer with a later term waited for ever

Status: fixed.

Found by: a test of the consensus on real processes.

## How it showed

A follower stood just as its network failed, and was rebooted. Beside a healthy leader it waited with no end.

## Cause

Only a leader of the highest term can vouch for a member. The member answered no append until then, so the leader never heard of its term.

## Fix

A leader that sees such a term in a survey steps down to it, and stands again at once. It does not if that member has a better log, which would show a loss.

## Test

`RejoinTest.oneThatStoodUnheardAndThenRebootedRejoins`.

## Cost

One election.
