# L1: Two tests of slow front ends had been weakened, and one still cannot have its old limit

Status: partly fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

`FrontEndFaultTest` had lost its cases with most front ends behind, and `SlowVenueTest` its case with 380 ms on the other front ends' links. Both failed when they were put back.

## Cause

The first is that of [O2](O2-front-ends-guessed-whose-the-trouble-was.md). Besides, a move takes five round trips to the replicas: two checks of the password, the login, the replay and the order. In the first design it took two.

## Fix

That of O2. With two of three front ends behind, clients now go to the third, where the first design kept them. The core now makes the second check, which [saves one round trip](../531-getting-past-a-lost-zone.md#the-logins-then-queued).

On a long link, the replay is now asked for [together with the login](../786-a-quicker-move.md), which leaves three.

## Test

The cases are back, and every order is answered. `SlowVenueTest.andAsQuicklyIfItIsTheirLinksThatAreSlow` failed before, with 2,264 ms. Its old limit was 2,260 ms, and it now keeps to 2 s.

## Cost

That of O2. On a link of over 50 ms, a login costs a second replay of up to 1,024 responses. A replica of an older release leaves that question unanswered, and the move takes as long as before.

## Limit

Three round trips and a client's patience still pass 2 s if the replicas are over 430 ms away. A session that has logged in shortly before, or whose move cancels many orders, needs a fourth.
