# F12: the limit of one wrong password a second did not hold over parallel connections

Status: partly fixed.

## How it showed

One address had 510 guesses at one session answered in 10 s, at a front end for market data.

## Cause

The penalty was looked at when a login was put to the replicas, and began only when a refusal came back. It was also kept by each thread for itself.

## Fix

The penalty is looked at again when the verdict comes. During it no verdict counts, right or wrong, and the login is asked again later. A port's threads share one table (`Guesses`).
A refusal from a replica that is behind is not passed on, but now starts the penalty too, since the right password would have got in.

The port for orders never promised one a second, and is unchanged. It delays every guess by half a second and lets 512 of one address wait at each desk, so that the right password always gets in.
That promise and a limit of one a second exclude each other. A desk cannot tell the owner from a guesser at the same address, so if every right password gets in within a second, every guess is answered within a second.
Passwords that the commands make have 60 random bits, which a thousand guesses a second do not find in a million years.

## Test

`StrangersTest.guessesMadeAtOnceAreStillAnsweredOneASecond`, in the harness. `F12-many-guesses-a-second` says gone.

## Cost

Somebody who guesses from a trader's own address can keep that trader's logins to this port waiting. A session that is newer than a lagging replica waits a second.

## Still open

The port for orders delays each wrong password by half a second, but over parallel connections one address still has about a thousand guesses a second answered at each desk:
`LoginTest.guessesMadeAtOnceAreAnsweredOneASecond`.
