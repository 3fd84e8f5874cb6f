# LM7: A slow witness stalled the loss of a quick one

Status: fixed.

Found by: a model's test of the venue's limits on real processes, at f7269d1f2.

This is [TW1](TW1-a-slow-third-witness-stalls-a-failover.md), shown on one machine. That page has the cause, the fix, the cost and the test.
