# 150. Checking an audience, judging lag, and timing the core alone

The benchmark passed runs in which rejections came late, or market data was many seconds behind, because neither was a violation. It had two
subscribers, tuned the venue without saying so in the report, and the core's own benchmark used other traffic than the workloads. Unless a run is
mentioned, the options below were only reasoned about.

## An audience of thousands

`audience.toml` has 5,050 subscribers. Levels are not conflated yet, so by the books' skew they are owed about 100 million messages a second.

| Option | Why not, or why |
|---|---|
| Record everybody in full | Gigabytes a second |
| Record one in fifty, and compare the others' digests with theirs | Subscribers start and end at different numbers, and a quiet book may have nobody who is recorded in full |
| A chained hash for each subscriber, recomputed from the model | The checker would hash every message once for each subscriber |
| **Sums of hashes over runs of consecutive numbers** | Chosen. The checker keeps running sums, so any run costs two look-ups. Order is checked by the numbers, which are also in the hashed bytes |

A market data replica took 512 connections, which made the workload impossible. Ten more replicas would each have run a core, and sharing connections
would not have been an audience. So the limit became a setting, which the report lists.

With 1,550 subscribers at 3,000 requests a second, on a machine that was busy with other work, killing one market data replica left subscribers up to 17.8 s behind.
Their clients gave up on a silent replica 7,642 times. Every byte was right, so the earlier benchmark's checks would all have passed.

## What "behind" means

A subscriber can move, so market data and drop copy are judged at the subscriber, from the sequencer's stamp. Time stamps for every received message would have let the
checker do this, but digests have none, so the load keeps the worst delay of each tenth of a second.

Risk has no subscriber. Comparing its number with the sequencers' from two sets of samples would have missed up to a second. It now reports the stamp of its newest record, which ticks keep fresh.
Judging only the best replica would have let one of two stall unnoticed, so each is judged unless it is itself under a fault.

The contract excuses a role only when all of its replicas are under a fault. We read that to include the times when none can be fed: no majority of sequencers, no relay, or no
majority of witnesses to certify. Otherwise the promise that nothing uncertified is sent would itself be a violation. Losing every gateway excuses late outcomes, but not late feeds.

Our first rule for risk was the one for outcomes: a fault excuses only what was stamped at most 2 s before it began. Chaos seed 1 showed that to be wrong, because a
restarted replica replays records from long before its fault. The same run had 12,695 late outcomes, and those were real. Everything had been killed for 4 s, and on a machine with a load average
of about 60 the backlog took over 2 s to be sequenced after the quorum returned. Seeds 2 to 4 passed. Seed 1 was run once more, to try the new rule for risk, and passed
on a less busy machine. Nothing about the backlog had been changed, so its failure stands.

## The core alone

Recording a real cluster's sequence would have needed a venue that can carry the workload, which is what is in question. So the generator talks to a core in its own process, in
venue time. The operator's requests and risk's liquidator were separated from their transports for this, so that no second copy of either exists.

We expected fixed passwords to give the same tape twice. They did not, because credentials are salted at random, and the test that compares two recordings failed. The tape now has blank credentials.
