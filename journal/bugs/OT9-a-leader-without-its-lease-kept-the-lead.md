# OT9: A leader without its lease kept the lead

Status: fixed.

Found by: a model's test of two sites on real processes, at f7269d1f2.

## How it showed

Under `max_loss_ms`, the leader's machine alone lost its route to the other places. It took no input, and never handed over, so no order was answered.

## Cause

Only the leader kept a lease, so it could not know that another member would have one. And a leader without a lease counted as not leading, which kept it from stepping aside for any reason but a slow disk.

## Fix

Every member keeps a lease, and reports the lack of it (`WITHOUT_LEASE`). A leader hands over when it has lacked one for 400 ms while a successor has one. It may step aside for the other reasons too, and a successor with a lease comes first in every handover.

## Cost

Orders wait for about half a second, once the bound has run out. A member of 0.6.0 reports no such lack, so during a roll the lead may go to one in vain.

## Test

`BoundedLossTest.aLeaderThatAloneIsCutOffFromTheOtherPlacesHandsOver`.
