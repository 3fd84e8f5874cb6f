# 062: Telling a broken gateway from a broken venue

**Problem.** An order may wait 2 s. If its gateway is frozen or cut off, the client must move well before that. If the venue is
electing a leader, it must *not*: 60,000 logins would arrive just as trading resumes, and every cancel-on-disconnect session
would lose its orders. A client sees the same thing in both cases: no outcome. So does a gateway.

**Frozen or waiting?** (reasoned)

| Option | Verdict |
|---|---|
| Heartbeats every 250 ms, always | 240,000 writes a second for 60,000 sessions, nearly as many as the orders |
| The client pings when it has waited | The ping sits unread behind its orders when it is being held back |
| Heartbeats every 250 ms only while an answer is owed | Chosen. Free in normal running, and needs nothing from a stock client |

A client moves after 700 ms of silence while it is owed an answer.

**Cut off or outage?** (reasoned) Dropping clients whenever the sequence stalls causes the stampede. Never dropping them leaves
orders waiting at a gateway that has lost only its path to the sequencers. Letting clients probe other gateways costs a
connection each in every election. So gateways tell each other ten times a second whether they work, and how far they have got.
One that does not work sends its clients away once, for 500 ms, another has worked or a majority has been out of reach.

"Works" is measured in time: something was certified in the last 350 ms, and an outcome came back in the last 400 ms if any was
due. Being *behind* is another matter, which we first got wrong: see 063.

**Dead gateways' sessions** are logged out by every other gateway once its `NodeAlive` records have stopped for the timeout, or
name a new incarnation. After an outage all gateways have been silent, so silence is counted only from the last jump in venue
time. Without that, `GatewayFaultTest`'s outage logs out a healthy session.

In `GatewayFaultTest`'s simulated time, the worst wait is under 1 s for a gateway that is killed, frozen, fenced, cut from the
sequencers or cut from the stream.

On real processes (one run; 30,000 sessions on four gateways, 60,000 requests a second, on a machine with a load average near
50) the worst waits were 959 ms for a kill, which moved 7,500 sessions at once, 931 ms for a pause and 761 ms for an isolation,
and the checker found nothing wrong.
