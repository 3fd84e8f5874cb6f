# UL109: The outsider allowed FIX repeats that the manual does not

Status: partly fixed.

Found by: a model's review of the checks that release 0.6.0 had loosened or lost.

## How it showed

A report could come again although its engine had asked for it too, or twice for one doubt, and a probe's repeats needed only a doubt. The checker also took a receipt for kept while repeats were owed, which could have failed a sound run.

## Cause

`Repeats` knew only where each Logon and each receipt stood.

## Fix

It knows from which number each connection has asked, and lets a doubt earn one repeat of each copy. A receipt does not count until the last repeat that its connection may be owed has come.

The schedule `short`, which CI runs, leaves the two stricter conditions out until more runs have shown that a sound venue always meets them.

## Test

Two planted faults in `self-test-2`, which now also kills a front end so that there are doubts.

## Cost

None.

## Still open

A probe's repeats still need only a doubt and the right contents, because it never sees most of its own stream. `StockEnginesTest` and `FixOrdersTest` still allow any repeat that has PossResend.
