# TS2: `up` sent made-up prices to a real venue

Status: fixed.

Found by: a tester, on real processes.

## How it showed

On the venue of docs/new-venue.md, a second `meridian up` started the simulated feeds. They logged the real feeds out, and their random walk became the mark.

## Cause

`up` took any venue whose passwords have a session 2 for the example.

## Fix

It starts them only where the venue has the example's first deposit. That also finds an example that was restored into another directory. `meridian index-feed` asks the same, unless it is given sessions.

## Test

`NewVenueTest` ends with a second `up`. `UpAgainTest` has a venue for which an earlier release had started them.

## Cost

If the venue answers no query, `up` starts them wherever they have run before. So where 0.5.0 has sent them to a real venue, delete `run/index-feed.json`.
