# O8: Busy desks spent credits on orders while late requests waited

Status: fixed.

Found by: a model's review of order entry, at c2afe8e.

## How it showed

At twice capacity, with desks whose cycle took 150 ms, the worst wait was 2.4 s.

## Cause

Late requests and quiet sessions shared their credits. Cheap rejections swelled the limit, whole orders then used it, and it collapsed.

## Fix

Late requests have credits of their own, which put up with the longest queue (`Turns`). We also tried putting them ahead of all timely requests. Sessions that ignore their windows then made quiet ones wait 10 s.

## Test

`BoundedWaitTest.atTwiceCapacityWithBusyDesks`, which failed before. The worst wait is now 1.4 s, and 1.8 s for traders that ignore their windows. The reproduction says that the bug is gone.

## Cost

While orders are being shed, the queue behind the sequencer can be 100 ms and three of a desk's cycles long, instead of 80 ms and one.
