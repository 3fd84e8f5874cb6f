# 217: We hold elections and handovers ourselves

## The problem

Reading Ratis 3.2.2 showed four faults ([T4](bugs/T4-term-and-vote-could-race.md), [T5](bugs/T5-a-failed-election-or-handover-stuck.md)). Its election thread takes the wrong lock, takes the lead without checking the term, and leaves a candidate without a timer when it fails.
Its handover can stay pending for ever.

## Options

| Option | Verdict |
|---|---|
| Upgrade | 3.3.1 is no different |
| Ship patched copies of Ratis's classes | We would own a fork, and depend on the order of the class path |
| Replace Ratis | Its log, appends and changes of members have been through all our fault tests |
| Switch its elections off, and run the rounds in one class of ours | Chosen |

## The design

Ratis's timer still makes a member a candidate, and Ratis still grants votes. `Election` runs the rounds between. It begins and concludes each under the lock that votes and appends take, and a result counts only if the member is still a candidate in the round's term.

We already had a handover of our own, for leaders that were not ready or were changing the members. It is now the only one. Whether a handover is under way is asked under the same lock as each proposal, so no entry follows the one that the successor is told is the last.

Two workarounds in `Franchise` went, for a newcomer that Ratis left as an idle candidate or shut down. A candidate that is no voter now simply waits.

## Cost

230 lines, and a few more of Ratis's private methods in `RatisInternals`. A sequencer already refuses to start on any other version of Ratis.
