# P16: The last front end closes its connections when both other machines are dead

Status: open.

Found by: a model's review of the fix for O2.

## How it showed

By attacking the one guess that [O2's fix](O2-front-ends-guessed-whose-the-trouble-was.md) kept. With two machines of three lost, the third sends its clients away, although it is the best that there is. Their orders are cancelled on disconnect once the venue is back, and they have to log in again. No answer is wrong.

## Cause

A desk that hears only its own machine sees exactly the same whether that machine is cut off or the others are dead. A stock client can be moved only by closing its connection, and tells the desk nothing. So whatever a desk does for such a client is wrong in one of the two cases, and no fix can cover every case.
Closing is the lesser harm: it keeps the 2 s when one machine is lost, and errs only when no outcome can be given anyway.

A review found that this holds only for a stock client, and only if the dead machines had no clients of their own. If they had, those arrive at this desk, which they do not when it is the one that is cut off. A desk could take such logins as a sign to stay open.
That has not been built, because the sign is not safe. Logins also come to a desk that is cut off from the cluster but not from its clients: from programs that start, and from clients that try each front end in turn.
It would then keep its stock clients while the rest of the venue trades, and break the 2 s for the loss of one machine to spare a login after the loss of two.

## Fix

None. Clients that scout could be spared, if they said so when they logged in. That was worked through and not built. They would then leave a machine that is cut off with the leader only 400 ms after the election, where closing moves them after 1.5 s at the latest, so a slow election would break the 2 s.

## Test

`MovingTest.andAlsoIfTheOtherMachinesAreDead` is expected to fail, and `evenIfItCannotAskTheOtherFrontEnds` is the case that cannot be told from it.

## Cost

None.

## Still open

When two machines of three are dead, the front ends of the third close their clients' connections, since they cannot tell that from being cut off themselves: `MovingTest.andAlsoIfTheOtherMachinesAreDead`.
