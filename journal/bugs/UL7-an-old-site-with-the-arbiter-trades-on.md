# UL7: An old site that still reaches the arbiter trades on

Status: open, with an argument that no rule can mend it.

Found by: a review of what the manual and the journal admitted.

## How it showed

If an operator promotes a site that reaches neither other place, and wrongly says that the old site is stopped, both sites confirm orders.

## Cause

Take two runs in which west hears nothing of east and north. In one both have burnt down, and in the other they trade on together. West and the command receive the same in both, so they do the same, and east and north hear nothing in the second. Either no site can be promoted after the loss of two places, or two sites trade in the second run.

## Fix

There is none for that case. If the command reaches the arbiter, it now gives up while the arbiter follows a leader, and fences it otherwise. If it does not, it warns that the arbiter must be kept stopped too.

## Test

`fence.pml` with `-DANY_REACH` shows the case.

## Cost

None.
