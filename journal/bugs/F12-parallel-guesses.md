# F12: the limit of one wrong password a second did not hold over parallel connections

Status: partly fixed.

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

One address had 510 guesses at one session answered in 10 s, at a front end for market data.

## Cause

The penalty was looked at when a login was put to the replicas, and began only when a refusal came back. It was also kept by each thread for itself.

## Fix

The penalty is looked at again when the verdict comes. During it no verdict counts, right or wrong, and the login is asked again later. A port's threads share one table (`Guesses`).
A refusal from a replica that is behind is not passed on, but now starts the penalty too, since the right password would have got in.

## Tried and undone: the same limit at the port for orders

For a while that port judged one login a second for an address and a session, except at the address from which the session had last logged in there.
A review found that a guesser at the owner's address, with five sockets, then kept her out of any front end that she had not yet used, which is where a failover takes her.

The limit and the promise that the right password gets in exclude each other. A desk cannot tell the owner from a guesser at her address, so if every right password is judged within a second, so is every guess.
Telling all front ends where she last logged in would only move the lockout to her first login from a new address, and leave the guesser next to her without a limit.
A trader who cannot cancel is worse off than one whose password can be tried a thousand times a second: those that the commands make have 60 random bits. So the port again delays each wrong password by half a second, and judges all.

The other ports had the same lockout, and commands ask for reference data before they halt a market. There an operator's login now waits for one second, and is then judged.
So does any login from the address where its session last logged in at that port (`StrangersTest.norATraderFromAPortWhereItHasLoggedInFromThere`, which failed before).

## Tried: judging every login after four seconds

[That](../../experiments/stricter-guards) lets the owner into a port that has never seen her. But 20 of 20 parallel guesses were then answered within 4.5 s, where the limit allows five, so it was not kept.

## Test

`StrangersTest.guessesMadeAtOnceAreStillAnsweredOneASecond` and `aGuesserAtTheOperatorsAddressDoesNotKeepHerFromThePortForQueries`, in the harness. `LoginTest.aGuesserAtTheOwnersAddressDoesNotKeepHerOutOfAnotherFrontEnd`.
`F12-many-guesses-a-second` says gone.

## Cost

At the ports for market data, queries and FIX, an operator's password can be tried once a second on each connection. So can any other, from its owner's address.
At the port for orders the replicas' own limit ([S5](S5-a-front-ends-key-ruled-the-venue.md)) has the owner wait behind the guesses from her address, 10 ms for each. By that reckoning, 200 sockets can cost her a `try_again`, where it took 512.
A session that is newer than a lagging replica waits a second.

## Still open

The port for orders delays each wrong password by half a second, but over parallel connections one address still has up to a thousand guesses a second answered at each desk, because a limit would let a guesser at the owner's address lock her out:
`LoginTest.guessesMadeAtOnceAreAnsweredOneASecond`.

At the other ports, a guesser at the owner's address can still keep her out of a front end that has not seen her log in from there: `StrangersTest.norFromAnyOther`. These two are the two sides of the choice above, and mending either opens the other.
