# 910: The arbiter is a voter, and there is no lease

## The problem

A promotion dropped acknowledged orders, a site that was cut off went on confirming ([X2](bugs/X2-an-old-site-served-clients-within-reach-of-the-new.md)), and an operator had to swear that the old site was dead.
Two sites alone cannot tell a cut from a death, so a third place had to decide. Three things were wanted: at most one site confirms, nothing confirmed is lost with a site, and no operator is needed.

## Options

Only the chosen one was built, so the verdicts on the others are reasoned.

| Design | Verdict |
|---|---|
| A lease that the standby or the arbiter renews, a wait for either to store each record, and an automatic promotion | Three new protocols, of which one depends on clocks. Each failover would still begin a timeline, which ends every price and deadline and closes the books |
| Voters 2 + 2 + 1 | Each site has a third sequencer anyway. It would be a spare, which something must swap in, and the loss of one zone would send every commit to two other disks |
| **Voters 3 + 3 + 1** | Chosen. Every sequencer of the file votes, so there is no spare, and a move changes no members. It needs no new message between sequencers, and no new file |
| Two of three places, each by its own majority | The best quorum: it outlasts a site and a machine together, and a lost zone costs no time. But Ratis counts a plain majority, and changing that means more reflection. Do it when the consensus is ours, in `Membership.isMajority` and the relays' `Voters` |

With a plain majority, no set of voters can both outlast one more machine after a site is lost, and keep every commit outside the site that is left, unless the third place has three voters. The cluster file allows that.
We did not let the leader drop a lost site's voters by itself, because orders would then be confirmed that only one site has.

## The arbiter must be able to lead

The first idea was a voter that never stands. But if the link between the sites is down, the arbiter alone has what the trading site confirms. It then refuses its vote to the standby, and nobody is elected.
[The model](../docs/models/arbiter.pml) shows that with `-DARBITER_NEVER_STANDS`, and shows a lost order with `-DARBITER_KEEPS_NO_LOG`. So the arbiter is an ordinary sequencer that takes no input and hands the lead on.
The model has 4,239,507 states, and fails with each of five rules taken away.

## The witnesses

| Option | Verdict |
|---|---|
| Witnesses at three places too | The arbiter would need a core and its heap, and each order a second round trip |
| Each site is certified by its own first three replicas | No new record, but the witnesses in the sequence would be a fiction, and votes on a poisoned record would go by the wrong set |
| `SetWitness` | The old witnesses must certify it, and they are gone |
| A record, `MoveWitnesses`, that takes effect at once | Chosen. The leading site's replicas repeat it until it shows. With keys, the leader fills in the names itself |

Two sets that take over from each other at once share no witness. So one could certify a record that the other votes to reject, and a vote therefore does not count across such a record.

## Relays

A relay that waited for four of seven digests would need whole blocks from the other places, for each root. Every sequencer sends only what is committed, so a relay now needs two of its own site's three, as in a venue with one site.

## What was run

Every run shared its processors with other work, at a load of three to eight times the machine's.

| Run | Result |
|---|---|
| The outsider's `arbiter`, before stranded front ends sent their clients away | It failed. Requests were late even with no fault, elections went on for two minutes while 15 nodes started on starved processors, and the last act was not reached. No check found a lost or repeated order |
| Nine of its acts at 600 requests a second, without the annex | No check of time or loss failed. In both runs `model` stopped at the first rejection, whose new field the outsider did not know yet, so no matching was predicted |
| A cut, a killed leader, and a killed site after wrong clocks, with 40 ms between the places and 300 requests a second | The worst waits were 3.4, 0.5 and 1.0 s, and `model` held. It failed with four outcomes of up to 2.5 s just after the cut was mended, and with `report-gap-filled`, which began before any fault and was not examined |
| `testing/standby/arbiter`, twice | Two sites of 0.5.0 were rolled and finalised, with waits of at most 1.1 s, and in the second run the leader added the four new members in 0.6 s. The restarts with the new file had waits of 2.4 and 2.6 s, which miss the 2 s for no known reason. Mistakes in the drill ended both runs, so its later steps, among them taking the arbiter out again, have never run |

[The manual](../docs/standby.md#measured) has the cost.

## What we got wrong

- **Safety was the easy part, and clients were the hard one.** In the outsider's first run the standby took over 0.5 s after a one-way cut, but clients who still reached the old site waited there for all 16 s of the fault.
  Its front ends asked only each other, and took the silence for everybody's. They now send their clients away when they hear neither a leader nor the other site. The worst waits for such cuts in the next run were 1.8 to 4.1 s.
- A sequencer that had just started took the first site for the venue. In a storm of elections on starved processors it so moved the venue back. It now asks its peers.
- We judged a site by its sequencers alone ([TA1](bugs/TA1-the-lead-stayed-at-a-site-that-could-not-trade.md)), and left `promote` as it was ([TA2](bugs/TA2-a-promotion-dropped-what-the-arbiter-held.md)). The model shows neither, since it loses one place and nothing else.
