# OP1: `history_lost` said that no response stood, although nearly all did

Status: fixed.

Found by: the second outside test of the operator's tools.

## How it showed

A restore lost a session's only login of a timeline. Its client named that timeline, and got `history_lost 0`, although eight responses stood.

## Cause

The core noted where a session's responses had ended only for timelines in which it knew of a login.

## Fix

From cluster version 5 it also does so for every timeline that ends in a loss. Only four ends are kept, so such an end replaces one that added no response. Otherwise four moves between sites would have had a dormant client told of a loss.

## Test

`AfterAnOutageTest.oneWhoseOnlyLoginOfATimelineIsLostHearsWhatStandsAndADormantOneHearsNothing`, in `core/scenarios`.

## Cost

A client that stays away through four losses, and whose session is sent responses between each two of them, gets `history_lost 0`.
