# BS4: Two slewed clocks of five stepped venue time

Status: fixed.

Found by: the outside test of the sequencers' mends.

## How it showed

Two followers' clocks were slewed forward by 8 s. When one of them came to lead, venue time stepped by 6 s.

## Cause

The fix of [MA1](MA1-a-slewed-clock-stepped-venue-time.md) went by the latest of the peers' times, so the two vouched for each other.

## Fix

A follower that hears a leader goes by that leader's time alone.

## Test

`TimekeeperTest`, with a peer that gains too.

## Cost

None.
