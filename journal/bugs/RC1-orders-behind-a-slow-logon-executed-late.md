# RC1: Orders behind a slow Logon executed late

Status: fixed.

Found by: the check of recorded requests, at 24bad843.

This is the same bug as [CL1](CL1-a-slow-logon-let-late-orders-execute.md), which has its cause, fix and test.
