# BO8: `/health` passed on a full server

Status: fixed.

Found by: an outside test of the operator's tools, at f7269d1f2.

## How it showed

A balancer that kept its connection got 200, while every new client got 503.

## Cause

The server noted only whether it was full when a connection came.

## Fix

Each check of health looks at the present count.

## Test

`CallersTest.aCheckOfHealthOnAnOlderConnectionSaysThatItIsFullToo`.

## Cost

None.
