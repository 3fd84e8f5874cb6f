# X1: `override` did not ask a relay that was down

Status: fixed.

Found by: the work in [610](../610-override-asks-the-relays.md), which left it open.

It was shown on real processes as [RC4](RC4-override-passed-over-a-stopped-relay.md), which has the cause, the fix, the test and the cost.
