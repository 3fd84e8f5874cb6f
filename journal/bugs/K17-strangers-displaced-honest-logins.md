# K17: Strangers could delay or displace honest logins

Status: partly fixed. [Journal 802](../802-answers-that-depend-on-what-the-venue-cannot-see.md) shows why no whole fix can exist.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

A desk that had too many newcomers closed the oldest, whoever had sent the flood, and it took only 16 sockets in a cycle.

## Cause

The desk did not keep newcomers by address, as the port before it does.

## Fix

The oldest newcomer of the address that has the most makes way, and a client port takes 256 sockets in a poll. 

Strangers with an address each still displaced any firm that had two connections waiting. So each port remembers the address from which each session last logged in (`HomeAddresses`).
Connections from those are counted apart at every stage, from the handshake on, and keep half the room (`WaitingRoom`).

The rest cannot be mended at a front end. Before a login nothing but its address tells a connection from a stranger's, so whatever rule picks the one to close treats them alike.
With room for 2,048 and a flood of F a second, they last 2,048/F seconds on average under any rule. Closing the oldest gives all of that to each. Closing one at random, or sparing some, gives
a slow client a chance only by taking it from a prompt one. It needs something that a client can show in its handshake, such as a certificate, or a firewall that limits each address's rate.

## Test

`MovingTest.strangersDisplaceOnlyThemselves`, `NewcomersTest.strangersWithAnAddressEachDoNotDisplaceAKnownFirm`, and its likes in `LoginTest` and the harness's `StrangersTest`. `strangersAtAClientsOwnAddressDoNotDisplaceIt` is expected to fail.

## Cost

A port keeps an address for each session. A flood from an address that has shown a password keeps half the room too, so a crowd that is new to the port then has only the other half.

## Still open

A flood from a trader's own address can displace its connection before it has logged in, and so can one from thousands of addresses if no session has yet logged in at that port from the trader's: `MovingTest.strangersAtAClientsOwnAddressDoNotDisplaceIt`.
