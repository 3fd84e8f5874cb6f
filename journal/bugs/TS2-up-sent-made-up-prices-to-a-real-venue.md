# TS2: `up` sent made-up prices to a real venue

Status: fixed.

Found by: a tester, on real processes.

## How it showed

On the venue of docs/new-venue.md, a second `meridian up` started the simulated feeds. They logged the real feeds out, and their random walk became the mark.

## Cause

`up` took any venue whose passwords have a session 2 for the example.

## Fix

It starts them only where it has started them before, or where the venue has the example's first deposit. That also finds an example that was restored into another directory.

## Test

`NewVenueTest` ends with a second `up`.

## Cost

A venue to which 0.5.0 has already sent simulated prices still gets them, until `run/index-feed.json` is deleted.
