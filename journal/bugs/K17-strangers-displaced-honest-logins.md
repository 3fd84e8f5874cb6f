# K17: Strangers could delay or displace honest logins

Status: partly fixed.

## How it showed

A desk that had too many newcomers closed the oldest, whoever had sent the flood, and it took only 16 sockets in a cycle.

## Cause

The desk did not keep newcomers by address, as the port before it does.

## Fix

The oldest newcomer of the address that has the most makes way, and a client port takes 256 sockets in a poll. Strangers who share the victim's address, or who have thousands of addresses, can still displace it: nothing tells them apart before a login.

## Test

`MovingTest.strangersDisplaceOnlyThemselves`, which failed before. `strangersAtAClientsOwnAddressDoNotDisplaceIt` is expected to fail.

## Cost

None.

## Still open

Strangers who share a trader's address, or who have thousands of addresses, can displace its connection before it has logged in: `MovingTest.strangersAtAClientsOwnAddressDoNotDisplaceIt`.
