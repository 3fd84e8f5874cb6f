# 550: What a planned restart costs

## The problem

The upgrade from 0.3.0 at 300,000 requests a second had waits of 40 s ([482](482-figures-of-0-4-0-on-one-machine.md)). Replicas took 25 to 67 s each, and the host withheld a fifth of the machine. We did not know the product's share.

A replay at `r` records a second gains only `r - 300,000` on the stream. With the 540,000 to 630,000 that we saw, each second by which the snapshot is older costs about one more of catching up.

## What we found

We rolled this build to itself at peak, on a host that withheld next to nothing. The risk replicas took 12 and 26 s, and the witnesses 16, 13 and 11 s. So most of those 67 s were the host's. Reading the roll showed two faults of our own.

1. **A snapshotter's start was left to chance.** The roll asked a witness for a snapshot, and stopped the next node without waiting. A snapshotter can start only from a snapshot that its own archive has reached, so it could have up to 30 s of the peak to replay. `drain`, and so `deploy/roll`, asked for none at all.
2. **The roll went on too soon.** A witness is ready from 150,000 records behind. If the next one is stopped just then, the majority needs it, and every order waits half a second.

Nothing in the design makes an order wait for a witness that is catching up. It costs processor time: a restart used 18 s of it in its first 12 s, in a profile at 30,000 a second. The compilers had 7, the rehearsal 4 to 5, and loading a million orders 2.4.
One machine at peak has about 6 idle processors, so a host that withholds 6 overloads the venue with or without a roll.

## The options

| Option | |
|---|---|
| **`drain` takes the snapshot and waits for it, and a snapshotter saves its own** | Chosen. It needs only gauges that 0.3.0 has, so it also serves the roll from that release |
| Every replica saves itself when it is stopped | It would not help with 0.3.0's nodes, and witnesses would need the disk and the memory for it |
| **`drain` waits until the majority that is left is level with the present one** | Chosen. A fixed limit would refuse every drain in an overload |
| A stricter meaning of ready | Roles would open later after a crash, which is when they are needed |
| Load first, and rehearse afterwards | Not tried. Loading ends 4 to 6 s after the start, so it might save 3 s of that |

## The runs

All are on 32 virtual processors. The two changes were not timed apart, and no pair of these runs is alike, so they show no gain in time.

| Run | Roll | Verdict |
|---|---|---|
| One roll from 0.3.0 at 55616356, with the checker working meanwhile and the leader killed twice. The host withheld 113 s | 167 s. Risk took 23 and 19 s, and the witnesses 21, 18 and 19. Each started from the snapshot of its own drain | **Failed** on a mistake of the harness, below. No answer was wrong. The worst wait was 1,728 ms, and 0.22% were shed |

The harness excused the end of every process that ran when a roll began. It so blamed the roll's stop of a leader that had been killed and restarted meanwhile, and would have missed a real crash. It now excuses just those that the roll stops.

## From version 4 to a scratch 5

`testing/upgrade/run` without arguments could not pass. Its last step ran `reconcile` with this checkout after version 5 was final. The relays rightly refused that, and the command said that no relay had record 1. It now names the version, and the test uses the newer release.

| Machine | Result |
|---|---|
| 7 shared processors | **Failed** before that step, with a wait of 2,191 ms. Nodes took up to 17 s where they had taken 5. The test kept no logs, so starvation is not proved. It now keeps them, and says when long waits began |
| The same | **Failed** at `reconcile`. The longest wait was 884 ms |
| 32 processors, after the fix | Passed. The longest wait of 365,227 orders was 127 ms |
