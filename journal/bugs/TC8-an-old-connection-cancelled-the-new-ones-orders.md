# TC8: An old FIX connection cancelled the new one's orders

Status: fixed.

Found by: the second outside test of the clients, at 24bad843.

## How it showed

An engine with cancel-on-disconnect moved to another front end, while the first heard nothing from its replicas for under a second. The order that it placed there was cancelled.

## Cause

The first front end had not seen the new Logon. When its login to order entry was evicted, it logged in again, which evicted the new one.

## Fix

After an eviction, a front end logs in again only once it has all the output from before it. Any newer Logon has then ended its connection.

## Test

`FixMoveTest`, in the simulation, which failed before.

## Cost

A FIX session that another program has evicted is back a quarter of a second later.
