# P12: A front end with a narrow link kept its traders, because it could not hear the others either

Status: fixed.

Found by: the outsider.

## How it showed

The outsider narrowed a front end's inward link to 10 Mbit/s, and 1,140 outcomes took up to 2.24 s. The fix for [O2](O2-front-ends-guessed-whose-the-trouble-was.md) had brought this.

## Cause

A desk sends clients away only when another front end says that it is better, and those answers came over the same link. It told clients to ask for themselves only if it gave no outcomes at all.

## Fix

A desk whose outcomes or link are slow, and that has heard no other front end for 600 ms of asking, says `ask_others` too. The notice now has the time that its outcomes take, and our clients move only to a front end that is prompt or twice as quick.

## Test

`SlowVenueTest.aFrontEndWithANarrowLinkIsLeftInTime`, whose two new cases failed before, and `nobodyMovesBetweenSlowFrontEndsThatCannotHearEachOther`. The outsider's act then held three times, with worst waits of 1.68 to 1.93 s, so the margin is thin.

## Cost

Protocol: the number in `ask_others`. A stock client cannot see the notice, and stays until one of the others' answers gets through, which took up to 2.2 s.
