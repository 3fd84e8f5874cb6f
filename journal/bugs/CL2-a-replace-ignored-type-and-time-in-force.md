# CL2: A FIX replace ignored its OrdType and TimeInForce

Status: fixed.

Found by: the outside test of FIX, at 24bad843.

## How it showed

A resting limit was replaced by a stop limit, and filled at once. A stop that was replaced with immediate-or-cancel rested after its trigger. By reading, a replace also ignored an ExpireTime without a TimeInForce, and any order ignored a peg, a discretion or a later version's trigger.

## Cause

Only the core knows an order's terms, and the front end passed on few of those that the engine had stated. It refused only three of the standard's fields.

## Fix

The front end lists the terms that a replace rules out, and from cluster version 5 the core refuses it if the order has one. The list travels in the cargo's `orderRef`, which version 4 overwrites unread. A new field would have had version 4 reject every replace, unless each front end followed the active version exactly.

The core does not remember that an order was a stop. So an order that does not wait may be replaced by a stop only if that would trigger at once, in which case it does just what was asked. That also refuses a new StopPx for a stop that has triggered meanwhile.

`UnsupportedTerms` refuses the standard's other fields that change what an order does. An expiry needs good-till-date. Currency is still ignored: the standard makes it that of the price, and many engines always send it.

## Test

`FixOrdersTest.aReplaceWithOtherFixedTermsIsRejected` and `noFieldThatChangesAnOrderIsIgnored`, and `FixRequestsTest.anOrderThatDoesNotWaitCanBeReplacedOnlyByAStopWhoseTriggerHasBeenReached`. All failed before. The reference model has the rule too.

## Cost

Orders with those fields are now rejected. Once the market has gone back past a released stop's trigger, its replace must have OrdType 2.
