# L1: Two tests of slow front ends had been weakened, and one still cannot have its old limit

Status: partly fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

`FrontEndFaultTest` had lost its cases with most front ends behind, and `SlowVenueTest` its case with 380 ms on the other front ends' links. Both failed when they were put back.

## Cause

The first is that of [O2](O2-front-ends-guessed-whose-the-trouble-was.md). Besides, a move takes five round trips to the replicas: two checks of the password, the login, the replay and the order. In the first design it took two.

## Fix

That of O2. With two of three front ends behind, clients now go to the third, where the first design kept them. The core now makes the second check, which [saves one round trip](../531-getting-past-a-lost-zone.md#the-logins-then-queued).

## Test

The cases are back, and every order is answered. The one with slow links waits 2,264 ms and is allowed 3,020. A review found that its old limit was 2,260 ms, so that limit is now a test of its own, which is expected to fail.

## Cost

That of O2.

## Still open

A move to another front end takes four round trips to its replicas, so it breaks the 2 s if those are more than about 320 ms away: `SlowVenueTest.andAsQuicklyIfItIsTheirLinksThatAreSlow`.
