# 218: A dead leader is noticed in milliseconds, but the goals for a failover are missed

## The problem

The goals were worst waits in `failover.toml` of 100 ms for a killed leader, 300 for a frozen or cut-off one, and 30 for a handover.
[experiments/failover](../experiments/failover) times each step: run its `mark.py` in a spare checkout, and then its `run`. One run at e763823e, with nine faults at 300,000 requests a second on 32 processors, gave these times in ms.

| Step | Kill | Pause or isolation | Handover |
|---|---|---|---|
| Noticing the loss | 68 to 80 | 259 to 266 | |
| Until a member stands | 4 to 6 | 4 to 7 | 3 to 6 |
| Two votes are saved, one after the other | 8 to 11 | 13 to 17 | 11 to 15 |
| Ratis starts a segment, commits the term's first entry and saves the members | 12 to 14 | 12 to 19 | 21 to 28 |
| Writers resend, and the first block is made | 2 to 6 | 2 to 3 | 2 to 5 |
| The worst wait | 445 to 982 | 618 to 988 | 174 to 773 |

So about half of the time after noticing is Ratis's start of a term, and about three quarters with its saving of votes. But most of a worst wait is the backlog, which a nearly full venue works off slowly.

## Noticing a death

Linux frees a process's memory before it closes its sockets.

| Option | Verdict |
|---|---|
| A child that waits on a pipe | The pipe closes as late as the sockets (reasoned) |
| A child that holds a TCP connection to each peer | Those ports demand TLS and a key (reasoned) |
| A child that shares the JVM's memory, and so puts off freeing it | It would serve every node, but needs native code on Java 17 (not tried) |
| A child that the kernel signals, and that sends a datagram with a secret | Chosen |

On 32 processors, five kills of six were then noticed after 4 to 19 ms, and one after 62.

## Noticing silence

The timeout went from 250 to 200 ms, and a pause or isolation was then noticed after 216 to 257. Those two runs had no election without a fault. A later one had one, on a machine with a load average of 180.

## What is left

The host withheld too much in both runs for their waits to mean anything, and both failed on late outcomes. One run of `failover.toml` itself, at b693ba88, passed with nothing shed. Its worst waits were
291 ms for the kill, 638 for the pause, 418 for the isolation and 196 for the handover, so every goal is missed. Old and new were not timed in turns.

Asking for votes while the candidate saves its own would gain 2 to 4 ms, and was not built.

The experiment's `restart` kills all sequencers. We ran it only at 10,000 a second on eight overloaded processors, where the backlog was answered in 5.6 to 8.0 s, against a goal of 3.
Nothing was done about that; [054](054-what-a-restart-waits-for.md) says where the time goes.
