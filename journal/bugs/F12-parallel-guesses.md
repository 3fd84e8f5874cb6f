# F12: the limit of one wrong password a second did not hold over parallel connections

Status: partly fixed.

## How it showed

One address had 510 guesses at one session answered in 10 s, at a front end for market data.

## Cause

The penalty was looked at when a login was put to the replicas, and began only when a refusal came back. It was also kept by each thread for itself.

## Fix

The penalty is looked at again when the verdict comes. During it no verdict counts, right or wrong, and the login is asked again later. A port's threads share one table (`Guesses`).
A refusal from a replica that is behind is not passed on, but now starts the penalty too, since the right password would have got in.

The port for orders now keeps the same table, for all its desks. The oldest login that has waited out the second is judged next, so somebody who guesses on one connection
at a time does not crowd out a neighbour.

It makes one exception: the address from which the session last logged in at this front end. There every login is delayed by half a second and then judged, as before.
A limit of one a second and the promise that the right password gets in exclude each other there. A desk cannot tell the owner from a guesser at the same address, so if every right password gets in within a second,
every guess is answered within a second. Passwords that the commands make have 60 random bits, which a thousand guesses a second do not find in a million years.

## Test

`StrangersTest.guessesMadeAtOnceAreStillAnsweredOneASecond`, in the harness. `LoginTest.guessesMadeAtOnceAreAnsweredOneASecond` and the two tests after it. `F12-many-guesses-a-second` says gone.

`LoginTest.guessingIsSlowedDown...` required a hundred guesses from a stranger's address to be answered in a second, which was the bug. It now makes the same demands of the owner's address.

## Cost

Somebody who guesses from a trader's own address can keep that trader's logins to this port waiting. At the port for orders he can do so only at a front end where the session has not yet logged in from there, which took 512 connections and now takes a few. A session that is newer than a lagging replica waits a second.

## Still open

At the address from which a session last logged in, the port for orders answers up to a thousand guesses a second at each desk, because a limit there would lock the owner out:
`LoginTest.guessesFromTheOwnersAddressAreAnsweredOneASecondToo`.
