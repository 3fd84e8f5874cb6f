# 950: Rules for a core in lanes

## The problem

Every replica decides on one thread, at about 1,000 ns a record in a crash, and accounts take 55% of that. Under unchanged rules, [four threads gained two fifths](170-four-threads-gain-two-fifths.md).
A prototype checked accounts in lanes, one batch ahead of a single thread that only matches. With three lanes it was 3.9 to 4.6 times as fast as 908eb3d2 on the real tapes, and its estimate for the product was 2.2 times.

But it had no stops, quotes, tags, auctions, FIX, resting reduce-only orders or limits on memory, and nobody had judged its solvency. So we wrote [the rules](../experiments/lanes-rules) before any code.
They were not adopted: [a census](1010-lanes-under-unchanged-rules.md) later showed that the stricter option below needs no new rule.
**Nothing here was timed.** The figures are the prototype's, and the options were weighed on paper unless it says otherwise.

## How far the lag reaches

| Option | Verdict |
|---|---|
| Batches of 256, each checked before the last one or two are settled, as in the prototype | A batch's output must wait for the next batch or a drain. Entries are up to 2 ms apart, so either that is added to latency, or every entry ends with a drain anyway. It also puts two tuning numbers into the rules |
| A mark at the end of each batch | A lone order needs a mark too, and the core cannot know whether to lag until it has seen the end |
| **One mark before the traders' records of an entry, with their count** | Chosen. The lag reaches back to the mark. An entry is committed whole, so nobody can have heard of anything that a check has missed. No mark means no lag, which covers old versions and a quiet venue. How threads cut up their work is no longer a rule |

In the prototype, a longer lag was faster: 390 to 470 ns with none, about 320 with one batch, and 280 with two. It drained every 2 ms for the house in any case.
The price is a window of up to 2,048 records instead of about 512, in which more requests will find their account pending.

## What to do when the lag matters

| Option | Verdict |
|---|---|
| Refuse | The prototype refused 52% of the orders of traders who cancel and place at their limit |
| Try again as if the cancels were settled, and have the books refuse if there was a fill | That refused 0.18%, against a goal of 0.2%, with one taker in a hundred requests. A maker with more fills would see more. It searches the lane's cancels for each order, and is unsound once a cancel can fail. It helps nothing but cancels |
| A lagging form of each hard rule | [The ranking of orders that make way](881-one-ranking-of-the-orders-that-make-way.md), [the budget of a close](882-the-widest-price-that-an-account-can-afford.md), pairs and FIX replaces would each need one, with its own argument |
| Drain the whole venue | The other lanes have gone on by then, so their work would have to be [taken back](171-guess-check-and-take-back.md) |
| **Let that one account catch up, and apply today's rules** | Chosen. One mechanism serves the second try and every hard case, and those keep their rules. A trader's own cancels can cause no refusal for margin |

This stops the books for a round trip to a lane. We first meant to allow an account four second tries in a batch, but a maker who moves ten quotes at its limit would then lose six.
Charging each as eight meetings would have allowed the venue only about 41,000 a second. So the bound is on the work: one try for a record, and each result is settled once.
At worst a batch runs as if on one thread. The prototype's second try can come back as a shortcut that changes no result.

## Whether a check may be out of date at all

Our first guess was that a lagging check is always the stricter one, since every order has reserved all that it can cost. **That is wrong.** A resting order that the mark has passed loses more than it holds, and the model finds this in two steps.

| Option | Verdict |
|---|---|
| Go ahead only where today's check is certain to agree | Traders would see nothing of margin. But every refusal of an account with a resting order would stop the books, and so would every order near the limit. Certainty must also hold to the atom through thousands of rounded fills. Rate limits, open interest and memory would still need new rules |
| **Make the older picture the rule** | Chosen. The account reaches no state that it could not reach today by sending its order a moment sooner. Two invariants have to say so |

## Smaller choices

| Question | Choice, and what lost |
|---|---|
| What does a replace reserve? | Both orders in full. The prototype reserved the worst mix of the two, and got that wrong once. A trader who cannot afford both has a second try, so the tighter rule would gain only speed |
| What does the hash cover? | The true state, which is possible because it is linear. In the prototype it covered reserves that depend on later records, so a restored history could have had another chain |
| How is memory checked? | Once for a batch, against the worst that its records can add. A share for each lane would make results depend on the lanes. A venue that is nearly full runs with no lag, and so more slowly |
| Who owns the queue of tag pages? | The house, at drains. A queue for each lane has the same fault as a share of memory |
| Who numbers the streams? | The publisher. A firm's reports span lanes, and a lane would have to visit an account again for every order that rests |
| When are stops released? | At the drain that ends the batch. The house's next turn would come after traders had seen the price |
| Is open interest exact? | No. It needs both sides' positions, which the books lack. A ceiling can refuse an order that would just have fitted |

## What the work found

Reading the prototype against the rules gave [seven cases](../experiments/lanes-rules/solvency.md#where-the-prototypes-rules-fail) that it gets wrong or leaves out. Its audits had passed, since they looked only at the end of honest tapes.
The least obvious is the slack of a fractional book. Today an order need only *have* it, because the order is gone before the next is checked. Under a lag, many orders pass on the same slack.
