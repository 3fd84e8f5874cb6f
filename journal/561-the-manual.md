# 561: A manual for strangers

## Problem

The manual had 112,000 words, and no page said in plain words how an order, margin or liquidation works, or how to take an empty cluster to its first trade. Three pages mixed what every reader needs with what hardly any does: a first client's login stood beside the timing of TLS standbys, and installing a cluster beside the places for unfinished handshakes. The changelog had 8,000 words, of which 5,700 were the diary of a release that had no predecessor.

## Options

| Option | Result |
|---|---|
| A folder for each kind of reader | Released binaries and operators' alert rules name pages by their paths, and journal entries link to them. Not done. The index arranges the pages instead |
| Cut the reference pages to half | Most of their words are limits and formats that a client's author needs once. Not done |
| One topic to a page, with what most readers need first | Chosen. It adds three short guides, so the total hardly falls, but a reader has far less to get through. The page on deploying went from 5,100 words to 1,000, and that on the protocol from 7,400 to 3,200 |

`ManualTest` now checks every link, command and option.

## What running the pages found

- The example clients could not read the addresses that `up` prints, because they wanted commas.
- The page on adding rules named two of the five modules that need the new jar, and had no step for a test or for the schema's version. With those steps, a scratch version 3 passed its own test and the recorded histories.
- The page on deploying named the archive of 0.3.0. The runbook for a migration did not say that the venue is left on cluster version 3.
- No test had run the web server as its page deploys it. `DeployedWebTest` does, and found nothing wrong.

These runbooks were followed on a local cluster from the release archive, and worked as printed: upgrade and rollback, a fenced replica, a misbehaving trader, a price near its ceiling, no quorum of feeds, keys, and migration. So were the examples of the pages for traders and operators. The runbooks that need several machines or lost disks were only read.

## The experiments' commits

Each commit in [the list](../experiments/README.md) is one at which the experiment's patches pass `git apply --check`, or else the last that changed its code. Sixteen of the Java programs were also compiled there. None was run again.
`feeds` could not be built without downloads, `core-thread-output` and `snapshot-stop` need the steps in their own instructions first, and the four programs of `stream-storage` did not compile together, so each has its own commit.

## Runs that the manual used to report

- From [checker.md](../docs/checker.md): At commit 070b8446, seeds 1,001 to 2,000 agreed over 100,758,536 records of version 4, which took 24 minutes of processor time. Every new outcome came up, the rarest 139 times. [Journal 430](430-the-model-of-version-4.md#the-long-run) has more counts.
- From [simulation.md](../docs/simulation.md): At `700d11f2`, seeds 1 to 10,000 all passed, which is 15,000 runs. So they did at `22a20b1`, and [journal/188](188-front-ends-in-the-simulation.md) has the two that failed before that.
- From [simulation.md](../docs/simulation.md): When last counted the rarest were caught by 9 to 11, which leaves about one chance in 10,000 each of a miss. A numbering that does not drop stale requests was caught by almost none, since a request from another front end is also dropped for not holding the login. The login that overtakes its own requests makes it one seed in ten.
- From [theft-search.md](../docs/theft-search.md): On the present rules of margin and prices, 100 million steps and 400 sieges found nothing. That takes about 55 minutes of one processor. Nor did 100 million steps with the requests of cluster version 4 (`-Dfirst=120000`, at commit f3ee61a1).
- From the page on deploying: with 41 nodes on one machine, a million resting orders and 60,000 sessions at 40,000 messages a second, a roll took 125 s, and no order waited over 139 ms. A switch of rules cost about 35 ms at 100,000 a second.
- The older runbooks were followed on 16 nodes from the release archive, with TLS ([193](193-following-the-runbooks.md)), and a roll was done under systemd ([107](107-the-units-under-systemd.md)).

### From the page on agreement

One run each, on one machine of 32 virtual cores, with a million resting orders. These rates are below the workloads' 300,000 a
second. [Journal 084](084-fences-and-catching-up-under-load.md) says exactly what was run. [Journal 382](382-faults-of-the-first-design.md#idle-damage) has later
figures for idle damage, and for catching up at peak on an empty machine.

| | Messages a second | |
|---|---|---|
| Three corrupted replicas, and no others, are fenced after | 150,000 | 14, 219 and 905 ms |
| They are live again after | 150,000 | 19 to 37 s |
| A replica 153 million messages behind is live after | 100,000 | 16.7 s |
| With no snapshot, one 13 million behind is live after | 100,000 | 32 s: 500,000 replayed a second |
| Certification adds to the median wait ([journal 004](004-certified-output.md)) | 40,000; 150,000 | 0.3 ms; 0.5 ms |
