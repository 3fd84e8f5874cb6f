# P3, K28: Under TLS, thousands of sessions cannot all move within 2 s

Status: partly fixed.

Found by: the outsider, at c2afe8e.

## How it showed

With 11,000 to 16,000 sessions, the loss of a front end gave waits of 2.3 to 11 s. On full processors they reached 48 s with 6,000, and in one act clients lost 62,000 connections before their handshakes had ended.

## Cause

A machine makes about 5,000 handshakes a second, so no failover that needs 16,000 can be in time. Besides, the longer handshakes took, the more were thrown away and made again:

1. Clients gave them up ([O3](O3-clients-gave-up-their-scouts.md)).
2. A desk had 1,024 places for them, and allowed 5 s. A larger crowd displaced itself, and each that was displaced dialled again at once.
3. Finished ones were closed: a scout after 5 s, a login after 2 s, and everybody without a session whenever the desk stalled for 600 ms.
4. A desk opened its own scouts only in trouble, when they waited among the clients' handshakes. It took their silence for a reason to set every client scouting, or to close all its connections.
5. The library made each handshake's first keys on the thread that serves its sessions.

The fourth came with [O2's fix](O2-front-ends-guessed-whose-the-trouble-was.md), and the others were in c2afe8e. The runs below show no regression, but they are one each, on a machine that was far from idle.

## Fix

Under TLS a session keeps a *standby*: a scout at another front end, which stays in a free place for as long as it sends heartbeats. It moves by logging in there, so a failover needs no handshake. Standbys are opened a few at a time, and desks keep their own scouts in the same way.

Handshakes may use all of a port's free places, and have 30 s. A login is kept for as long while its client sends heartbeats. A stall refuses only logins. Further scouts are opened ever more slowly, and the library's first keys are made on another thread. Subscribers' handshakes are not given up either.

## Test

`HandshakesTest`, two cases of `NewcomersTest`, and `ClientHelloTest`, which were all seen to fail without their fixes. The first has the case that was expected to fail, on a venue that now says that it has TLS. The change to subscribers has no test.

`bench --tls --gateways 3` paused a front end for 4 s under 1,500 sessions, on six processors that were shared with other work:

| | Load average | Worst wait | Shed |
|---|---|---|---|
| c2afe8e | 174 | 12.5 s | 2,829 |
| b9f29601, before standbys | 197 | 11.7 s | 2,128 |
| With standbys | 110 | 1.16 s | 0 |

Two runs with 6,000 sessions failed on those processors, which made under 150 handshakes a second, so most standbys were still missing when the faults came. The first, with waits of 55 s, showed the fifth cause. In the second they reached 21 s, and the load was itself 12 s late.
The reproduction needs 24 processors and a client with standbys, and was not run again. The outsider's `tls`, with standbys, 6,160 sessions and six full processors, was broken: waits reached 25 s, and 5.2 s in the calm, where the standbys' own handshakes were an overload.

**`failover.toml` with TLS fails on an idle machine** of 32 processors, at 444d28d8, with eight front ends: 398,855 outcomes were late and none was wrong. Waits grew from the first second, before any fault, to 37 s. The load's eight threads and the
desks were all full at about 245,000 requests a second, and the load was itself as late, as it was [before standbys](../190-checking-the-second-design.md). So the run says nothing of a failover, and how much of it is the venue's has not been found out.
It does show that 90 s were not enough for every session to have a standby. A thread opens only four at a time, and each session tries about once a second.

A run at 3a99bf5c, on a faster idle machine, failed too: 57,755 outcomes were late and none was wrong. The load's eight threads were full from the first second, and sent 171,000 requests a second. The median wait was 51.1 s, of which the load's own lateness was 50.9 s.
No desk was full, and feeds and drop copy had a p99 of 35 ms. So in that run the load was the limit, and it again says nothing of a failover.

The standbys are kept in spite of the waits that opening them has caused on full processors, since without them every failover of a crowd is late. The outsider's client opens all of its own within 7 s, because the protocol's advice
had left out the library's limit of four handshakes at a time. The advice now has it. The venue does not enforce it, since it cannot tell a standby's handshake from a login's until it is over.

## What a review found

- One stranger's address could displace a firm's standbys: 202 of 700 with scouts, and 303 with connections that said nothing. An unknown address with over 256 of either at a desk now makes way first (`evenBesideAFirmThatHasMore`, which failed before). Strangers with an address each could too, since the oldest went first. Of those the newest now makes way (`andSoDoesOneFromManyAddresses`, which failed before). So a flood turns out no standby that came before it, but strangers who came first keep their places against a trader whose address the port does not know.
- A login on a standby whose front end has frozen or is cut off evicts nobody when that comes back, and doubles no request (`aLoginOnAStaleStandbyEvictsNobody`).
- `bench --tls` had been given eight front ends instead of five, and 90 s to open standbys before trading. That made a fault test easier although it was not wrong, and is undone. The load still has twice the processes, for its open files, and the same threads.
- Strangers held 16,000 standbys at one desk, on shared processors. When each sent 60 heartbeats in the same moment, the desk kept another scout waiting for 1.45 s, and for 0.29 s when all closed. That is one run of each, with no orders flowing, and leaves little of the 2 s. Without standbys a desk has 2,048 such connections at most.

## Cost

Under TLS, twice the connections: front ends need two places for each session. The five that `bench` starts for 60,000 sessions have room for only half of the standbys.
A standby shows no password, so strangers can now hold a front end's free places, with a handshake and a heartbeat every 15 s for each. They make way by address. Protocol: scouts and logins are kept for longer, and the advice to clients is new.

## Still open

Under TLS, a crowd without standbys still waits its turn for handshakes, which takes over 2 s beyond some thousands, and `failover.toml` [has passed only once](../622-a-failover-under-tls.md). On full processors, opening the standbys has itself probably caused waits of 2.5 to 5 s with no fault, which is new. Subscribers have no standby, nor have clients other than the Java library,
sessions for which there is no second place or whose place strangers have taken, and those that used or lost theirs in the last 20 s, or longer if thousands share a thread: `HandshakesTest.evenFromTheFrontEndThatItHasJustMovedTo` and `evenIfTheStandbyComesInTheMiddleOfIt`.
