# 1041: A frozen leader could be noticed sooner

## The problem

At peak a frozen or cut-off leader costs 334 to 380 ms ([1040](1040-the-sequencer-runs-its-own-raft.md)), against a goal of 150. The timeout is 200 ms of that, and most of the rest is the backlog that builds up meanwhile.
In the three runs of that entry, no follower saw a living leader silent for over 43 ms, even where the host withheld 114 s. **The product still waits 200 ms.**

## Options

| Option | Verdict |
|---|---|
| A default timeout of 100 ms | It would also halve the most that a busy machine is allowed, and the time before a leader steps down (reasoned) |
| Three times the longest delay of the last 10 to 20 s, and at least 80 ms | Built, as [a patch](../experiments/quick-election/run). It applies only once a leader has led for 10 s, so one needless election cannot follow another. A member's own pauses count as delays, and a timeout that an operator has raised is never shortened |

## What was run

Its unit tests and 1,000 seeds pass, but few seeds keep one leader for 10 s.

A leader was paused at 40,000 requests a second, in turns, on processors with a load of two to seven times the machine's. The worst waits were 14,947, 556 and 295 ms without the patch, and 750 and 179 with it. The other run with it had not reported after 110 s, and was stopped without being examined.
Only the last run passed its checks of time. The five that reported had no needless election. The load fell from run to run, so these figures compare nothing.

## Why it is not in the product

Its risk is a needless election in a crash of the market, and it has not run at peak or at 600,000 requests a second. It would probably not reach the goal alone, since the backlog shrinks only in proportion.
