# 1090: Sessions share a connection

## The problem

The web server and FIX had a connection to a desk for each key or session. A quiet session's packets are most of a desk's cost, and every login cost a handshake. Brokers with many sessions paid the same.

## The choice

A channel is a `Link`. The desk's `Connection` and the library's `Session` do not know that theirs is shared, so logins, guesses, timeouts, windows, draining and failover are written once. [The manual](../docs/shared-connections.md) has the packets.

| Question | Chosen | Not built, and why |
|---|---|---|
| Whose packet is it? | A packet names the channel of those that follow | A number in each packet would need a copy of every packet, and other limits on lengths |
| How is one session held back? | Credit for each channel, and the socket is always read | Pausing the socket holds up all. Dropping requests would break their numbering |
| What bounds a stranger? | The desk grants channels as logins succeed | Opening one costs 11 bytes. A rate enforced by pausing would put logins behind thousands of scouts in the same stream, and a refusal costs as much as an opening |
| Who fails over? | Each session, as before | Moving a whole connection would be a second copy of the rules for scouts |
| How is release 0.5.0 recognised? | It answers `share` as a scout's question | A cluster version would do, but clients do not know it, and no record changes |

## What was wrong at first

The windows were 64 kB for requests and 256 kB for responses. We ran all the existing tests of the desks once with their clients on channels. A session with 1,500 requests in each round trip of 100 ms then fell 4.4 s behind, so the windows became 256 and 512 kB.
That run was not repeated afterwards. Of its 25 other failures, those that we read expect a standby, or count milliseconds that the extra round trip of `share` moves. One was not explained: with a full link to the clients, the worst wait was 2,285 ms where the test allows 2,000. There each of 1,500 sessions had a shared connection to itself, and the channels' own packets may have been what filled the link further.

## What it gains

A desk's processor time for each REST order from 4,000 keys fell from 34, 41 and 44 µs to 15, 14 and 17 µs. That is all of the front ends' time, market data included. [Journal 1091](1091-the-web-and-fix-on-shared-connections.md) has the method.
In the stepped venue, 1,000 sessions of one broker leave a killed or drained front end within 300 ms, and a frozen one within a second.
