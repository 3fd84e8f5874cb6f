# 531: Getting past a lost zone

## Problem

When a zone with 40,000 sessions was cut off, the last of them arrived after 4 s ([480](480-the-target-on-separate-machines.md)). That was put down to the overload.

## Where the time goes

| Step | Time |
|---|---|
| Noticing | 700 ms for a session that is owed an answer |
| **Finding a front end that answers** | 500 ms for each silent scout. After three the search rested, until the first one's dial timed out at 2 s |
| Connecting and logging in | About 70 µs of processor time at each end (`experiments/desk-cost`), so 0.25 s if twelve desks share them |
| The password | One SHA-256 for each of the two checks |
| The replay | From memory if the move is quick. A late one asks the archive twice, so delay breeds delay |

Of a session's 17 other front ends, five were in the lost zone. So one session in 68 met three silent ones first, and one in 6,000 all five, which is 4.2 s. No test had had more than six front ends.

## Options

`LostZoneTest` silences six front ends of eighteen, with 1,500 sessions and an election, in simulated time. It is deterministic.

| Change, by itself | Longest wait | Orders refused |
|---|---|---|
| None | Over 5.9 s | 53 |
| A scout that TCP has not connected holds up the next for 100 ms, divided by the number of such scouts | 894 ms | 0 |
| A front end names its zone's others at login, and they are tried last | 710 ms | 0 |

Both are kept. [463](463-zones-in-the-client.md) rejected a list of addresses because clients may know other ones. As a hint it cannot do harm, and the first change covers those clients.
The first does not cover front ends that are frozen, since their kernels still connect.

| Not built | Why |
|---|---|
| A shorter head start for every silent scout | A desk that is taking thousands of sessions is silent too, and would get three times as many |
| Sessions of one process share what they find | It would help the benchmark, whose threads have thousands, and not a trader with one |

## The logins then queued

We had taken a round trip to a replica for a few milliseconds. In the next run of `target.toml` on separate machines, sessions connected in time, but the worst wait was still 3.9 s. A desk had 1,800 more connections than sessions, and logged in 900 a second.
That is its limit of 256 checks of passwords at a time, at 280 ms each. A check reads the core, and its answer waits to be certified, which with a zone gone means for the slower of two overloaded witnesses.

| Change | Gain, by itself |
|---|---|
| 1,024 checks at a time | 3,600 logins a second at such a desk, by arithmetic |
| No second check. Every login is now a `ProvenLogin`, as it was with keys, and the core ends one whose password has changed in the same record | One slow round trip less, and half the looks at the core. [L1](bugs/L1-a-move-takes-five-round-trips.md)'s test waits 2,264 ms instead of 2,714 |
| A thread keeps its SHA-256, and a password is checked without a stream | Those were a fifth of the 6 kB that a login allocated on a witness, whose young space is 12 MB. Not timed |

A session that has just logged in, has wasted something, or may have lost many orders is still asked about twice, since the second answer brings those counts.

Three round trips would need a question that a replica holds until the login has been sequenced, and the present way for replicas of 0.3.0. The replay that it would save waits for no witness, so we did not build it.

## Then the replays waited

In the run after that, a desk logged in 2,200 sessions a second, and late outcomes fell from 46,000 to 7,700. But some waited 40 s. A replica's memory held 0.8 s of responses, and the only snapshotter in reach was 5 s behind, so nobody had those in between.
A desk sends a client away after a second without its next response. Each new login adds two responses of its own, which fall into the same hole, so several hundred sessions kept logging in until the snapshotter had caught up.
The replicas' memory for output now follows their heap. We did not change the desk, which could keep the live responses of a session that is catching up, and wait for longer.
