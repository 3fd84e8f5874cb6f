# RK1: A filled stop stayed open in the history

Status: fixed.

Found by: the check of recorded requests, at f7269d1f2, in three orders of one run. It is [WE1](WE1-a-filled-stop-loss-stayed-open-in-the-history.md), whose page has the cause, the fix, its cost and the test.
