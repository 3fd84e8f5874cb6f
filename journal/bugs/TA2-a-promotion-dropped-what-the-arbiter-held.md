# TA2, TA3: A promotion dropped what the arbiter held

Status: fixed, before any release had it.

Found by: the outside test of the arbiter.

## How it showed

The trading site confirmed orders on the arbiter's word while the standby was cut off, and was then lost together with one of the standby's sequencers. `promote` gave those orders up, although the arbiter answered (TA2).
Under `max_loss_ms` the same happened if the standby's relays had been down, and the loss went beyond the bound (TA3).

## Cause

A promotion ended with the last record of its own site's relays. Those take nothing on the word of one sequencer, or from a relay before their timelines have been confirmed.

## Fix

It now also asks the arbiter, and every sequencer that votes with it, and goes by whichever has most of the same history.

## Test

`ArbiterTest.aPromotionWithoutAMajorityKeepsWhatTheArbiterHasAndAllVoteAgainWhenTheyReturn`, and `BoundedLossTest`.

## Limits

Until [UL5](UL5-a-promotion-dropped-uncommitted-entries.md) was mended, it took streams, and not the ends of Raft logs. An entry that a survivor has fsynced, but had not yet heard to be committed, is given up, and `promote` says from which record on that may be so.
