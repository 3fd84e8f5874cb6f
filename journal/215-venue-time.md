# 215: Venue time runs slow, and never stands still

## The problem

One number is both the venue's stopwatch and its calendar, and a step back of the calendar stopped the stopwatch. [D28](bugs/D28-venue-time-stood-still.md) lists five ideas that failed, all for one reason:
after every sequencer has been down, nothing says how long the outage was.

## The decision

We stopped trying to make that measurement safe. A cold start begins a [timeline](210-timelines.md), and no deadline or price outlives its timeline. An error in the measurement now moves only dates and funding.
That deleted the minute that was allowed for an unmeasured outage, the core's two guesses at one, and the clients' rule of 50 s.

With that, running slow is safe. Entries and checkpoints record the lead over the clocks, so that a cold start usually gets the outage right as well.

## How slow

| Rate | A lead of 9 s is gone in | Verdict |
|---|---|---|
| 1% | 15 minutes | An idle client's estimate of venue time drifts too far between two notices |
| 0.2% | 75 minutes | Chosen |

## Clients that know nothing of timelines

Such a client sends an unanswered order again with its old deadline, which may still be ahead of venue time. For a second after a session's first login in a timeline, the front end takes an order for old unless its deadline fits a moment since that login (`ResentRequests`).
A new order with an unusual deadline can be rejected in that second, which is the safe mistake.

The check from outside found two wrong rejections there. A client that marked its old orders itself had its new ones taken for part of that backlog. And "now" was counted from when the desk heard of the login,
so under a backlog a fresh order seemed to come from the future. Each has a case in `TimelineTest`.
