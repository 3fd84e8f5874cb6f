# 1060: Independent checks of the consensus

## The problem

The [Raft engine](960-raft-as-one-state-machine.md) came with seeds by its own author. They caught 10 of 28 planted bugs, ran none of the code around the engine, and allowed 10 s for a recovery that is promised in 2.
The engine was to ship only if 10,000 seeds of checks by somebody else passed, with every planted bug caught. [The manual](../docs/simulation.md#the-consensus) says what the simulation does now.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How much is real? | Everything from the links to the `LogDisk`, with `Leadership` and `MemberChanges`. A seed takes about 0.17 s of one processor | The engine alone under real links and a real guard, which was built first and took 0.14 s. It would have missed the fourth find below, and every bug of the store. The whole `Sequencer` needs real files and relays, and was not tried |
| What is checked? | Raft's safety properties, and each step of their proofs and of [journal 011](011-rejoin-guard.md) | Only lost entries and second leaders. With those, the first seeds had caught 8 of 28 |
| How do faults find the rare moments? | Half of a storm's faults wait for a member to stand, vote, win, log a change or end its survey. Eight plots set up longer schedules | More seeds of faults at random times |
| Where are the checks fed? | From the frames that a member sends, its disk, and what it publishes | Hooks in the product, which would see only what the engine means to do |

The product has two concessions. Six sizes are `Miniature`, so that the ring wraps and the windows fill, and `BootMemory`'s constructor is no longer private.

## What the seeds found

These were mended in the product, as [journal 1040](1040-the-sequencer-runs-its-own-raft.md) describes.

| Find | How often | Cause |
|---|---|---|
| With fsyncs of 700 ms, elections went on for over 10 s | 22 of 1,000 | A voter's timer ran out while it was saving its vote, so it stood against its own candidate |
| A group that was whole again waited 1.6 s | 1 of 1,000 | A candidate waited out a doubled round whose requests had gone with their links |
| Three split votes in a row took 2 s | 1 of 4,000 | Two pre-votes crossed, and both were granted |
| A new leader handed back to the one whose disk had stalled, which cost 1.5 s | 1 of 4,000 | Its score for a slow disk was left over from an earlier term, as in 0.5.0 |
| On starved hosts, winners among five or seven were deposed for 6.5 s | 1 of 4,000 | The confirmations outlasted the voters' timers |
| **A member on another venue's disk committed foreign entries** | 1 of 10,000, and 17 of 800 once a fault aimed at it | A leader whose log began just after its checkpoint had no stamp for its probe, as in 0.5.0 |
| A deposed leader with 300 entries of its own counted only after 2 s | 1 of 10,000, and 15 of 800 with a plot | Probes went back by one entry for each round trip |

Reading found two more: an exception of the engine's only closed a link, and the vote's file was overwritten even if a backup linked to it.

## The gate

All of 10,000 seeds pass, with 4,354,983 commits and 70,229 leaders. The table has each seed's longest time without an answer, in simulated milliseconds.

| Episode | Seeds | Median | p99 | Worst |
|---|---|---|---|---|
| After a storm, with a minority still away | 8,177 | 200 | 618 | 1,156 |
| After a storm, when everybody returns | 9,379 | 46 | 510 | 788 |
| The leader fails | 2,356 | 248 | 836 | 1,285 |
| The leader hears nobody | 1,241 | 724 | 1,026 | 1,342 |
| The leader dies in a change of members | 2,345 | 256 | 680 | 1,320 |
| A handover | 1,224 | 38 | 194 | 365 |
| A place is lost | 344 | 61 | 1,054 | 1,238 |
| Slow hosts, where 6 s and eight fsyncs are allowed | 1,234 | 412 | 3,123 | 3,929 |

Of 63 planted bugs, the seeds catch 60, among them 25 of the first 28. The slowest to show took 1,281 seeds. The other three are caught only by a scene of `RulesTest`.

Two slow cases were left. A successor whose links are still being greeted loses its round at once, and the handover then takes 200 ms. And a leader that has stepped aside does not do so again for 2 s, even in a later term, which once kept input waiting for 1,953 ms.

## P11 and X21

[P11](bugs/P11-no-leader-just-after-an-admission.md) did not show. Its scene ran in 2,345 seeds, and input never waited for over 1.4 s. With either rule on leavers and unknown candidates planted out, the same scene does leave the group with no leader, so it can show that kind of fault. The code that was suspected is gone, and the old cause stays unproved.

The first and fifth finds are stalls of [X21](bugs/X21-stalls-of-25-seconds.md)'s kind: they need no fault but slow machines, and each election spoils the one before. They were found in the new engine, so they do not prove what happened under Ratis.

## The comparison with Ratis

`RatisTwin.append` gave the engine's comparison the later of two terms, the append's and the answer's. We ran it again with the exact rule that Ratis names the term which it had before the append. That held in all 7,509 appends, of which 476 raised the term, so the looser form had hidden nothing.
It never covered a leader that gets such an answer, a heartbeat's matched index, or entries that name members. Those rest on the mixed groups.

## What we got wrong

- We expected to catch every planted bug with the seeds. Three cannot be reached through the product's driver, which makes each harmless, and `planted.toml` says why. A scene of the engine's own test catches them.
- Five of the first 28, and six of our own, escaped the first checks. Those that could be reached each needed a step of a proof as a check, or a plot. A storm alone seldom draws five faults in the right order.
- Some failures were the test's own. It began lone faults before the group was whole: while a wiped member still counted as one, links were being greeted, or a replaced machine's life was still spreading. It took a documented handover for a needless election, and its peers would not hand out a checkpoint that they already had. No limit on time was changed.
