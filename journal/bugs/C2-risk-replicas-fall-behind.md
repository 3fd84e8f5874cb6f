# C2, P19: Risk replicas fall over 2 s behind in a falling market, and then liquidated nothing

Status: partly fixed.

Found by: running the workloads at full size, at c2afe8e.

## How it showed

`RISK_BEHIND` came in all seven runs of `workloads/crash.toml`, and 104 times in 150 s with 4.6 million resting orders. With all replicas on one processor and twice the load that it could carry, the outsider had no query answered for 12.8 s (P19).

## Cause

Saving a snapshot was one cause (R15). Beyond that, a risk replica applies every record and takes its looks on one thread, and nothing slows the sequence for its sake. While it was behind it
proposed nothing.

## Fix

It now goes on, since the core judges each proposal afresh. It ranks at a quarter of its pace, because rankings would take most from its catching up. After a second behind it takes the worst for granted:
it names counterparties for every account below maintenance, for the whole position.

That brought a bug of its own. The venue admits what the witnesses can apply, so a replica that went on giving a fifth of its thread to looks fell further behind: 4.7 s in `crash.toml`, which had passed before.
While it is behind, its looks now get a twenty-fifth of the time, and it looks for a proposal's result every 100 ms instead of every 10.

Admission now counts the lag. Risk replicas attest, without a vote, and a gateway replica tells its desks while even the foremost is some 300 ms behind (`RiskLag`). The desks then give turns only to late requests for
800 ms of each second. Pauses of 300 or 400 ms in each 500 were tried first, and were too weak, since the credits refill the queue between them. A replica that is dead, stopped or starting does not count,
nor one that is 3 to 6 s behind even so. The slower of two does not count either: it is not needed, and one sick machine must not set the venue's pace.

Those whom it names may have gone, and in a fall of 1% a second an account goes from half of its margin to nothing in 2.5 s, so with more lag than that a second try is too late. Spare names, longer waits and guessed
counts all left a loss. Now the core goes on with [the largest holders](M3-liquidation-did-not-keep-up.md) when the names run out.

With 5 s of lag even the first try is too late: the replica has not yet seen the fall when the margin is gone. Nothing that it can see helps then. So once it has been behind for a second it *calls the roll*: it names every account twice a second, and the core
liquidates those below a quarter of maintenance (`RollCall`). The core could do that at each tick instead, but then every replica would always pay for it. We ran falls with 2 to 60,000 accounts, with and without bids, and with 0.6 to 30 s of lag.
Waiting for 2 s of lag before the roll call lost up to $1,292, and waiting for 1 s lost money too, so the size of the lag does not count. The only other losses were of one account against 60,000 with no bids: $5,479 at 3 s, and $268,613 at 30 s.
A record must be bounded, so the core now carries an unfinished account on to the roll calls that follow. Eight such accounts with neighbouring IDs still lost $10,382, so accounts are named in a random order.
An account that is opened, funded and bankrupted within the lag is unknown to the replica, and is not named.

## Why `crash.toml` shows twice the liquidations of c2afe8e

It counts notices, and the same positions now go sooner, in more and smaller parts. We played that workload in one process, where nothing is shed and no replica is behind:

| | Notices | That closed nothing | Accounts | Value closed | The fund paid | Left bankrupt |
|---|---|---|---|---|---|---|
| c2afe8e | 57,972 | 18,411 | 1,999 | 100% | $5,965 | 137 |
| b8d1d427 | 74,182 | 9,361 | 2,001 | 99.4% | 0 | 0 |

So the later figure is the right one, though traders pay a quarter more in penalties, having equity left to pay from. On real processes the counts were 24,584 and 44,855. The wider gap there fits c2afe8e's risk replicas
being behind, and so silent, but we did not measure that.

## Test

`KeepingUpTest.liquidationGoesOnWhileTheRiskReplicasAreBehind` and the four cases of `evenIfAllThatTheySeeIsSecondsOld` failed before. In those the liquidators read a second core, which gets each record late.
Their looks take no time. `orWhereThereAreNone` and `orOlderThanHalfOfThatWithNoBids` failed until the core found holders, `orOlderThanTheFallTakesToUseUpAMargin` until the roll call, and `evenForAccountsThatFaceEverybody` until its last two changes. `butTakesNoMoreThanATwentiethOfTheirTime` failed before the limit on looks. With that limit, no risk replica was behind in [three runs of the whole workload](../275-the-figures-of-the-first-release.md#with-the-present-admission).

`SlowRiskTest.theFasterRiskReplicaKeepsUpWithAnOverload` failed before admission counted the lag, with 2.1 and 2.6 s and rising. It now stays at 0.5 to 1 s. `RiskBehindTest` follows the word from the risk replicas to the desks.
In a shortened `crash.toml`, from before the limit on looks, the risk replicas were over 2 s behind in all three runs without it, and in neither of two with it ([the figures](../275-the-figures-of-the-first-release.md#on-a-calm-host)).
The outsider's `overload` has since run only on processors that were full before any flood. Queries were answered through all four floods, but six took 2 to 3.7 s and 16 were refused, so P19 is not shown to be gone.

## Cost

A replica that is behind spends up to a twenty-fifth of its core's thread on looks, so it catches up a little more slowly than one that did nothing, and liquidates more slowly than one that is current. Its choice of counterparties is as old as its lag.
A replica that stays behind adds 3,750 records a second for 60,000 accounts, even if the other is current, and every core then checks each account's margin twice a second.
While every risk replica is behind, an order or a cancel can wait 800 ms for its turn, and orders are shed that the witnesses could have carried. A risk replica's key can cause that too. A replica's answer to a ping has one more field.
Traders below maintenance may get more `Liquidated` notices with a quantity of 0.

## Review

A test of the venue's money, on real processes, found two holes in the roll call.

**A replica behind a slow link thought itself current.** Word of the head comes over the same link as the records. With 8 s of delay the replicas stayed ready and called no roll, and the fund lost $224,640.
A risk replica now puts its monotonic time into its `NodeAlive`, and sees how long that takes to come back (`Echo`). Over 500 ms, its liquidator counts as behind, and over 2 s it is not ready. We did not compare venue time with the replica's clock, since either may be wrong.
`RiskBehindTest.behindASlowLinkOneCallsTheRollAndIsNotReady` and `atLeastItIsNotReadyThen` failed before, and the reported case now loses nothing.
The cost is that one slow announcement, as in an election, slows the replica's looks for up to a second, and may start a roll call.

**A roll call passed over the names after a busy account.** Cancelled orders count as the core's work for a message, so 60 accounts with 1,000 orders each were liquidated one to a message, and the fund lost $133,099.
The replica now ends a message where the orders that it has seen would use up half of that work. For the work that it cannot foresee, it spreads a round over about 128 messages even on a small venue. No rule changed.
`KeepingUpTest.andForAccountsWithAThousandOrders` and `evenIfTheyHaveNotSeenThoseOrders` failed before, and the reported case now loses nothing.
The cost is more records from a replica that is behind: about 256 a second for a few hundred accounts, and up to 16,000 where many have both positions and orders.

**It still did, on a larger venue.** With 600 such accounts among 2,600, and their orders not yet seen, names were passed over. Remembering them was not enough: at 256 messages a second and one account to a message, they took longer than their margins lasted.
So the rule has changed in two ways. The core queues every account that a roll call finds in distress, and a cancelled order counts as a tenth of an execution, so that one record can cancel 10,000, as any liquidation can.
We did not let accounts skip their cancels instead, since that closes positions which cancelling would have saved.
`KeepingUpTest.norOnALargerVenue` and `ManyOrdersTest.thoseWhomARollCallHasNoTimeForAreLeftToTheNext` failed before. The cost is a new snapshot and data format, and a record that can cancel up to 20,000 orders.

**A replica whose sequencers answered a second late proposed nothing.** It hung up on them, and no new link lived long enough. More patience alone would have made it slow to replace a dead link, and its window would still have closed.
It now keeps a second, patient client beside the first, and uses that at a fixed pace while the first is stalled or full (`Routes`). `RiskBehindTest.orLaterThanTheStream` and `evenIfTheDelayComesAllAtOnce` failed before.
The cost is one more link to each sequencer, and up to 8 MB of stale proposals after a partition.

**Queries were answered from a state as old as the delay.** That had the cause of [F20](F20-a-new-listing-was-refused-as-unknown.md), and has its fix. A front end answers only while it knows that it is within 2 s of the venue.
`LateStreamTest.noQueryIsAnsweredFromAStateThatIsSecondsOld` and `norWhileTheStreamStandsStill` failed before. The cost is that queries are refused in an outage, which a replica cannot tell from being cut off.

## An account that the replicas had not seen

An account that was opened, funded and bankrupted within the lag was never named. Once no risk replica has been current for 6 s, perpetuals now take only closing orders, and the core calls the roll itself ([journal 240](../240-declared-price-feeds.md)). The test is `NoRiskReplicaTest.norDoesAnAccountThatIsOpenedAndRuinedWithinTheirLag`.

## In 0.3.0

Much of the above is gone. A risk replica's looks no longer grow with the distress, so they are not slowed while it is behind ([321](../321-risk-keeps-its-own-copy.md)).
Its roll calls name nobody, and the core ignores them while the other replica is prompt ([320](../320-the-core-calls-its-own-roll.md)). Market data replicas answer queries too ([U30](U30-no-command-worked-without-a-risk-replica.md)).

## Still open

Only the faster risk replica sets the venue's pace, and only while it is under 3 s behind, so one on a slower machine can fall over 2 s behind (`SlowRiskTest.soDoesTheSlower`). If both do, the port for queries refuses them until one has caught up.
We have left that so, because the alternative lets one sick machine slow every trader, which `noOrderWaitsForOneThatCannotBeHelpedOrIsNotNeeded` forbids. If the faster one then dies, the core liquidates by itself after a second.

It also shows between equal machines, if their processors are full. `crash.toml` failed that way twice, at 98f4f411 and af4137fd, with one risk replica 5.8 and 8.3 s behind. It had passed at 315578b7.
A risk replica's deciding thread took 0.70 of a processor there, and a witness's 0.62. Nothing holds the venue to the slower one, so once it has lost ground it cannot make that up until the load falls.
Both runs came before 400e5ce7, which removed most of the garbage whose collection stopped that thread for about 8% of the time. Whether that is enough had not been measured when this was written.

If it is not, admission could follow the slower risk replica. [A patch](../../experiments/slower-risk) does that, but has not been run under load, and lets a slow machine slow the venue. Or the role could skip the changes of orders while it is behind, and read those accounts again later.

## After 0.3.0

It was not enough. Admission now waits for the slower replica too, unless that costs over a third of the pace ([481](../481-a-cheaper-risk-replica.md#waiting-for-the-slower-one)). `SlowRiskTest.soDoesTheSlower` passes, and `evenAtAQuarterOfTheSpeed` shows what is left.

The role itself then became about half as dear and stopped making garbage ([511](../511-a-risk-role-without-garbage.md)), and `crash.toml` had a risk replica behind in [one run of three](../514-the-crash-on-one-machine.md), from which the host withheld 179 s. [513](../513-why-a-risk-replica-fell-behind.md) has the snapshots' part, and the present rule of admission.

## In 0.6.0

Only the fastest risk replica counts again, so a slow one sheds nothing while another keeps up ([1261](../1261-a-window-from-measured-queues.md#risk)). The price is that nothing bounds the slower one's lag, and the benchmark still fails a run in which any is 2 s behind.

## In 0.7.0

It is still open. `NoSpareRiskReplica` now pages when only one of a site's risk replicas is ready, and the three tests that 0.6.0 deleted are back, as expected failures of `SlowRiskTest`.

A replica that applies every record more slowly than they come can be kept close in two ways only, and we built neither.

- **Fewer records.** That is how [the spare witness](../1680-admission-waits-for-the-spare-witness.md) is kept close. Promise 182 forbids it here, since it refuses orders for a slow risk replica while another keeps up.
- **Skipping to a peer's snapshot.** In the usual layout each risk replica is also a snapshotter. Its archive would then lack the output between, and the peer's would be the only copy. The bound would also be no better than the time between snapshots.

What is left to try is a skip for a risk replica that is no snapshotter, with a snapshot made on demand.
