# X33: Floods of connections delay logins

Status: partly fixed.

Found by: a reading of the manual.

## How it showed

A flood of connections or of TLS handshakes delays logins and peers by up to 2 s.

## Cause

Only its address identifies a stranger.

## Fix

Addresses took turns at the threads for handshakes, so a flood from a thousand addresses had a thousand turns for each of a trader's. Addresses from which a session has logged in at that port now have every other turn between them (`HandshakeThreads`).

## Still open

A client whose address the port does not know waits among the strangers, and so does one whose own address floods. Nothing else is known of a caller until its handshake has been paid for, so every order of service treats them alike, as in [K17](K17-strangers-displaced-honest-logins.md).
A flood of over 20,000 connections a second fills the kernel's queue, which the venue does not see.

[Serving the newest stranger first](../../experiments/stricter-guards) was tried. A client in the middle of a flood from 100 addresses still waited behind 50 handshakes.

## Test

`NewcomersTest.norDoesAKnownClientsBehindAFloodFromManyAddresses`. `norDoesANewClients` is expected to fail.

## Cost

While known addresses keep the threads busy, the others have half of them.
