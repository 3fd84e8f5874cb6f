# 325: Rules for stops, tags, amendments, quotes and auctions

This is a design for the cluster version after 0.3.0, which is version 4. It was the draft, and what was built differs from it, as entries [400](400-version-4-on-the-wire.md) and later explain. It is written in the manner of [the rules](../docs/rules.md), whose section numbers it uses.
Checks run in the order given, and the first that fails gives the reason in brackets. Whatever is not mentioned stays as it is. Templates and field positions are left to the schema.

## 0. What the parts share

### Follow-up work

A stop that triggers, an order that expires and a step of an auction are not requests, and there can be 100,000 at once. So each book has **follow-up work**, which is done in bounded pieces.

**Work** is counted as 1 for each order that is cancelled or visited, and 10 for each execution and each stop that is released. A **step** on a book does the first of these that applies. It goes on with that same kind until none is left or its own work has reached 1,000,
and it looks at that limit only between two items.

1. Pull quotes (part 4).
2. Expire orders (part 4).
3. Sweep after an amendment (part 3).
4. Uncross (part 5).
5. Release stops (part 1).

A book is **busy** while any of them applies. A record that has done anything else on a book ends with one step on that book, if it is then busy. For a record that touches several, that is the one with the lowest ID.
A tick, and a new service record `Proceed`, end with steps on the busy books in turn, by ascending ID from after the last that had such a turn and around again, until none is busy or they have done 10,000 work. In a tick that comes before the roll call.

Each witness sends a `Proceed` every 2 ms while its core has a busy book. It has no fields, and does nothing else. So 100,000 stops take about 200 records of a few milliseconds each, and other books' requests come between them.

**The limits on open orders** count everything that part 1 calls waiting, and each place of a quote. So does the footprint. Whatever cancels "all of a session's orders" cancels those too, in the same order of IDs.

### Rejections

`Rejected` gets the fields `limit` and `value`. They are 0 unless a check below names them, as in [TooFar; `limit`, `value`]. The checks of section 4 that compare two numbers give those numbers, the allowed one as `limit`.

### Rolling back

Stops, quotes, timers, good-till-time orders, tags and auctions can be used as soon as version 4 is active. `SetVersion` back to 3 is refused while any of them exists [VersionInUse], so `PrepareRollback` comes first. It sets a flag, which any
`SetVersion` clears. While that is set they are refused [FeatureNotActive], timers and protections count as off, every auction counts as ended by a halt, and each tick goes through the next 10,000 open orders by ascending order ID and around again.
It cancels those that are waiting, quotes or good till a time [RulesChanged], and takes the tags off the others. Used tags are then forgotten, 10,000 to a tick.
Keys and amendments have lasting state, so their requests are refused until version 4 is final. [FeatureNotActive]

## 1. Stops

`NewOrder` gets `triggerPrice`, `triggerKind` (None, Stop or TakeProfit), `triggerSource` (Mark or LastTrade) and `pairedWith`. An order whose kind is None must have 0 in the price and the source. [InvalidField]

A book's **last trade** is the price of its latest execution by section 5 or part 5. Deleveraging and settlement do not set it. For spot, the source Mark means the band's reference.

A buy Stop and a sell TakeProfit **rise**: they are *reached* while their source is at or above the trigger. The other two **fall**, and are reached at or below it. A book that has never traded reaches nothing by LastTrade.

### Accepting one

Checks 1 to 3 of section 4 apply, and an auction counts as Open. Then:

1. Kind and source are valid. It is not PostOnly, not an iceberg, and not a buy by quote amount. [InvalidField]
2. The trigger is a positive multiple of the tick, at most `maxPrice`. [InvalidTriggerPrice]
3. The terms of check 5 hold but for the band. A market order is judged as if its price were the trigger.
4. It is not reached already. [WouldTrigger; `limit` is the trigger, `value` the source]
5. Check 7 passes as for an order that may rest. The account has fewer than 200 waiting orders on this instrument. [TooManyStops; 200, their number]
6. The disk level allows it, as for an order of that side and quantity.
7. `pairedWith` passes, as below.

The outcome is `OrderAccepted`, with the trigger. The order is now **waiting**. It has its order ID, is in no feed, holds nothing, counts in no exposure and trims nothing.

**Margin is checked when it is released, and not before.** To reserve it would charge a stop-loss for closing a position, or else need a second notion of exposure. Invariant 2 of solvency.md holds, since the release passes the same risk check as a request.

A waiting order can be cancelled. `ReplaceOrder` gets a `triggerPrice`, which must be 0 for any other order. For a waiting one the new values pass checks 2 to 4, and it keeps its ID. Once it has triggered it cannot be replaced until it rests. [OrderTriggered]

### Triggering

Each book has two **extremes** for each source: the highest and the lowest that it has been since they were last *reset*, which sets both to its present value. A waiting order has **triggered** once the highest is at or above its trigger if it rises, or the lowest
at or below it if it falls. They are reset whenever no order of the book is triggered and still waiting. So a price that has been touched counts, even if it has gone back before the order's turn.

An order that is accepted or replaced while some are still triggered would be caught by an old extreme. So it is *parked*: it cannot trigger until the next reset, and does so then if it is reached.

The mark moves the extremes only when the index is set and trusted. The last trade moves them at each execution. Nothing is released unless the book is Open.

### Releasing

Triggered orders are **released** one at a time. The next is chosen afresh each time, by these keys in turn:

1. The source Mark before LastTrade.
2. Falling before rising.
3. The trigger that the price passed first: the highest of the falling, or the lowest of the rising.
4. The lowest order ID.

1. Its partner, if it has one, is cancelled [PairedOrder].
2. If it is reduce-only, its quantity is cut to `opposite` of section 7 if it may not rest, and otherwise to `opposite - plain - reducing`. If that is not positive it is cancelled [ReduceOnly], and that is all.
3. Checks 4, 5, 8 and 10 of section 4 are made, as for a new order of its session, with the cut quantity. If one fails it is cancelled [TriggerRefused], with that reason in the new field `refusal`.
4. The session gets `OrderTriggered`, with the price and the quantity that it now has. It is trimmed for, and matched, as a new order. It joins a level at this moment.

It is never cut short, and costs its session no allowance. Its meetings are charged to its account's and the venue's allowance. Its own executions can trigger more, which take their places by the keys above.
A request that comes while orders are still triggered does not wait for them.

### Pairs

`pairedWith` is 0, or the `orderRef` of another open order of this session on this instrument, which has no partner and no fills. [UnknownOrder] They are on the same side, at least one is waiting, and neither is a quote. [InvalidField] The new order waits or is GoodTillCancel or PostOnly. [InvalidField]

When one of a pair is released, first executes, or is cancelled for any reason, the other is cancelled [PairedOrder]. For an execution that comes just after its `OrderFilled`. For a cancel it comes just after the `OrderCancelled`, and counts towards any limit on cancels, which it may pass by one.

## 2. Tags, lists, buys by amount and keys

### Tags

`NewOrder` gets a `tag` of 36 bytes, which is empty or else letters, digits, `-` and `_`, followed only by zeros. That is checked with check 2 of section 4. [InvalidField] Case matters.

After check 6, no order of the account **has** that tag [DuplicateTag; `detail` is that order's ID], and there is memory for 96 more bytes [VenueFull]. An accepted order has its tag while it is open, and for 10 minutes after the record that ended it, inclusive.
An account's oldest ended tag is forgotten early when it would have more than 10,000 ended ones. Those that are past their time count in the footprint until a tick removes them, 10,000 at most and oldest first.

`OrderAccepted`, `OrderFilled`, `OrderCancelled`, `OrderReplaced` and `ClearingFill` repeat the tag.

`CancelByTag` may come from any Trader session of the account. An open order has the tag. [UnknownOrder] Its instrument is not Halted. [InstrumentNotOpen] The order's own session gets its `OrderCancelled` [Requested], which is the outcome if that is the sender.
Otherwise the outcome is `Done`. It can be a useful cancel.

### All of an account's orders

`MassCancel` gets `wholeAccount`. If that is Yes, the job is for each of the account's sessions, as in "Cancelling many". It is refused if such a job for all instruments, or for the same one, is queued. [CancelUnfinished] Each session hears of its own orders.

`OrdersQuery` changes nothing, so it is no rule of the sequence. It gives up to 1,000 of an account's open orders with IDs above a given one, ascending, or the one with a given tag.

### A market buy by quote amount

`NewOrder` gets `quoteAmount`. If that is not 0, the order is a spot, market, ImmediateOrCancel buy with quantity 0, and the amount is positive. [InvalidField] It is from `minNotional` [NotionalTooSmall] to `maxNotional` [NotionalTooLarge], in place of the terms about quantity.

Its price is the band's upper edge. It holds `a + bps(a, takerFeeBps)`, where `a` is the amount that is left, and risk requires that and the slack as in section 6. The fee is thus on top of the amount.

At each meeting its open quantity is the largest multiple `q` of the lot for which `up(resting price, q)` is at most `a`, and at most `maxQuantity` less what it has filled. If that is 0 there is no meeting, and matching ends. Each execution lowers `a` by its notional.
`OrderAccepted` and each `OrderFilled` have 0 as quantity and open quantity, and `a` in a new field. It always ends with `OrderCancelled` [Unfilled], of quantity 0, with what is left of `a`.

### Keys

A **key** is a session, so numbering, allowance and revoking need nothing new. `OpenSession` gets `rights`, which is Trade or Read, and `keyGeneration`.

- Rights other than Trade are only for a Trader. [InvalidField] A Read session fails check 6 of section 3 for every request [NotPermitted]. It listens, and may make queries. It is never an account's main session while another listens.
- A session with a positive `keyGeneration` has no credential, and no password opens it. Its secret is HMAC-SHA256, under a master key that only the web front ends have, of the cluster's ID, the session's ID and the generation. The sequence never holds it.
- For such a session, `ChangeCredential` raises the generation by one, and has its usual effect. Its password mark is its generation, so a `ProvenLogin` under an old secret is locked out. `DisableSession` revokes it.

## 3. Amendments

`AmendInstrument` has every term of a listing but its ID, kind, assets, decimals, reference price and feeds. It also has `expectedAmendments`, so that two operators cannot undo each other. `SetLimits` remains.

1. It is listed [UnknownInstrument], and neither Delisted nor uncrossing. [InstrumentNotOpen]
2. `expectedAmendments` is the number that it has had. [StaleAmendment; that number, the one given] No sweep from the last one is unfinished. [AmendmentUnfinished]
3. The instrument's limits of section 9 hold, with its present reference as `referencePrice`, and the symbol is valid and free. So do the checks of "Changing limits", but for that of exposures. [as there]
4. A new lot divides the old one. [InvalidField] So every position and order stays a whole number of lots. To trade only in larger amounts, raise `minNotional`.
5. `maintenanceMarginBps`, and the rate that a smaller `tierQuantity` gives any size up to `maxQuantity`, is at most the old initial rate for that size. [MarginStepTooLarge; the old initial rate, the new maintenance rate] So an account that met its initial margin stays healthy. A larger rise takes several steps.

The new terms apply from this record. Funding that has accrued stays, and the next funding time is the first multiple of the new interval after now. The feed gets `InstrumentAmended`, with all the terms, and then `InstrumentUpdate`.

| What changes | What becomes of orders and positions |
|---|---|
| Tick | An order whose price or trigger is no multiple of it **does not fit** |
| Taker's fee; maker's fee | Each order keeps the two rates that held when it was accepted or replaced, for its hold and its fills. A maker's rebate is at most the fee that the taker pays in that execution |
| `maxQuantity`, notionals, band | Nothing. They are checked at the next order. An exposure above the limit can only close |
| Margin rates, tiers | They count at once, for health and for lapsing. An account that is now unhealthy is liquidated as usual |

An order that does not fit is treated as a lapsed one is, in meetings, walks and the visit for funding, but is cancelled with [TermsChanged]. A waiting one is cancelled so when it would be released. It still counts for PostOnly, and stays in the feed until it is cancelled.
If the new tick does not divide the old, the book begins a **sweep**, which visits its orders that have IDs below this record's by ascending ID, and cancels those that do not fit. So a book with a million orders trades on through it.

**The band** is `reference ± max(bps(reference, bandBps), 4 × tick)`, and then rounded as before. That holds for every book from version 4.

**A symbol** is free if no instrument has it but those that are Delisted and finished. IDs are never used again. A query by symbol gives the newest.

`AmendAccount` sets `maxOpenOrders` and `maxIcebergs`, and `AmendSession` sets `ordersPerSecond`, `burst`, `firmBps` and cancel-on-disconnect. Each has the checks that those had at opening, after [UnknownAccount] or [UnknownSession].
Neither cancels anything. Orders keep their reserved marks, and a session's `due` becomes at most now.

`amend-instrument --dry-run` asks a risk replica, which has [a copy of every margin](321-risk-keeps-its-own-copy.md), for the accounts that the new rates would put below maintenance. That is a query, and no rule. `MarginReader` reads a perpetual's terms once, so it must learn to read them again.

## 4. For market makers

### Mass quotes

A session has, on each instrument, ten **places** on each side. Each holds at most one order, which is a **quote**. `MassQuote` has a deadline, one instrument, a self-trade rule, `postOnly`, and up to 20 entries of a side, a place, a price and a quantity.
It is admitted, shed and charged by its length as any order is, and its deadline is checked likewise.

As a whole:

1. The instrument is listed [UnknownInstrument], and Open or in an auction. [InstrumentNotOpen]
2. Its flags and sides are valid, each place is 0 to 9, and no side and place comes twice. [InvalidField]
3. The session's protection has not tripped. [ProtectionTripped]
4. Among the entries with a quantity and the quotes in places that are not named, every bid is below every ask. [CrossedQuote; the ask, the bid]

Then, in the order of the entries, each quote in a named place is dealt with:

- If the entry has its price and exactly its open quantity, and it has not lapsed and fits, it **stays**, with its priority and reserved mark.
- If it has its price and less, but more than 0, and it has not lapsed and fits, it is **reduced** to that and keeps its priority, as under rules 2.
- Otherwise it is **withdrawn**. The feed gets `BookOrderReduced`, and the session no `OrderCancelled`.

Then, in the same order, each other entry whose quantity is not 0 is **entered**: it passes checks 5 and 7 to 9 of section 4 as a GoodTillCancel or PostOnly limit order, and is trimmed for and matched. One that fails leaves its place empty, and the others go on.
All entries together have at most 1,000 meetings, or 7 if it is cut short.

The outcome is `QuoteAccepted`, which comes after any fills. For each entry it has what was done, or the reason, and the open quantity.

A quote's `orderRef` is `-(32 × instrument ID + 16 × (1 for an ask) + place)`, so it can be cancelled but not replaced. [InvalidField] Its `orderId` is `2^62 + 32 × the record's number + the entry's index`.
Wherever orders go "by ascending order ID", a quote goes by its record's number and then its index, and so does the test of whether a job takes it.

### Protection

`SetProtection`, from a Trader, gives its session a `windowMillis` of 0 to 60,000, a `maxFills` and a `maxNotional`, neither negative. [InvalidField] A window of 0 turns it off, and either limit may be 0 for none. It also clears the counts, and is refused while quotes are still being pulled. [CancelUnfinished]
It ends a trip. A notional counts only on books whose quote asset is the margin asset.

Each execution in which a quote of the session is the maker, or takes part in an uncrossing, is counted just after it is settled. If now is more than the window after the window began, or none has, one begins now with both counts 0. The fills then rise by one, and the notional by the execution's.
If either has reached its limit, the protection **trips**, and the session gets `ProtectionTripped` with both counts.

From that moment each quote of the session, on every book, is **pulled**: it is treated as a lapsed order is, but is cancelled with [Protection]. So the order that tripped it meets no more of them, whatever their number.
A book is busy while it has a pulled quote, and its steps cancel them by ascending session and order ID. The walk of a FillOrKill allows for trips that its own executions would cause.

The window is fixed and not sliding, so that its state is three numbers. Up to twice the limit, less one fill, can therefore go within one window's length.

### A timer

`CancelAfter`, from a Trader, has `millis` of 0, or 500 to 600,000. [InvalidField] It sets the session's timer to now plus that, or turns it off, and the outcome is `Done`. It is never shed.

A record that comes more than 1 s after the one before does **not** move timers, unlike the other times in these rules. Nobody could renew one during an outage, and nobody could cancel either, which is what it is for.

While a session's timer is before now, all its orders **are expired**. Each tick, before its queued cancels, takes up to 1,000 such sessions, earliest first and then by ID. For each it turns the timer off, and cancels the session's orders as many [TimerExpired].
An order that such a job has yet to take stays expired. A request from such a session first has the same done for it, before check 1 of section 3.

### Good till a time

The time in force GoodTillTime is GoodTillCancel with an `expiresAt`, which must be after now and at most 90 days ahead. [InvalidExpiry; the nearer bound, `expiresAt`] With PostOnly, and on a waiting order, `expiresAt` may be given too. Otherwise it is 0. [InvalidField] A replace keeps it.

An order is **expired** once now is after that. An expired order is treated as a lapsed one is, but is cancelled with [Expired], or [TimerExpired] if only its timer has passed. A waiting one is cancelled so when it would be released, and a replace finds it cancelled and is refused. [UnknownOrder]
A book is busy while it has an order whose own time has passed, even if it is Halted. Its steps cancel them by ascending time, and then order ID.

## 5. Auctions

There are two more statuses, **Auction** and **Uncrossing**. `StartAuction` names a set of books, and an `endsAt` from 1 s to 24 hours ahead. [InvalidField] The empty set means all that are Halted or CancelOnly.
Each named book is listed [UnknownInstrument], and neither Delisted nor Uncrossing. [InstrumentNotOpen] Each then has the status Auction and that end, by ascending ID, and its feed gets `InstrumentUpdate`.
`ListInstrument` gets an `auctionEndsAt`, which does the same if it is not 0.

`SetInstrumentStatus` cannot set either status. [InvalidField] It can halt or delist a book that has one, which leaves its orders as they are, perhaps crossed. For a crossed book it cannot set Open. [BookCrossed]

### During the auction

Limit orders that may rest, quotes, stops, replaces and cancels are checked as on an Open book, with three differences. Nothing is matched, so the book may cross. PostOnly is judged as if it were GoodTillCancel, and takes part. Any order that may not rest, and any new iceberg, is refused. [NotInAuction]

The check of open interest applies to every order that is not closing, and counts with its quantity the open quantity of all such orders on its side that this auction has accepted. Nothing is liquidated, released or sampled for funding, as on any book that is not Open.

### The price

An order is **eligible** if it fits, and is not lapsed, expired or pulled. An iceberg counts with all its open quantity. For a price `p`, `bids(p)` is the open quantity of the eligible bids at `p` or above, and `asks(p)` that of the eligible asks at `p` or below.
The `volume` is the smaller, and the `imbalance` is `bids(p) - asks(p)`.

The **auction price** is the multiple of the tick within the band that has, in turn, the greatest volume, the smallest `|imbalance|`, the least distance from the reference, and the lowest price. There is none if that volume is 0.

Eligibility takes a visit to each order, which one record cannot make. So the **indicative** price is found in the same way from the levels' shown totals alone, eligible or not, and over at most the best 1,000 levels of each side.
Each tick takes the next 16 books in Auction, by ascending ID and around again. Their feeds get `AuctionUpdate`, with that price, its volume and imbalance, and `endsAt`, if any of those has changed.

### Uncrossing

Each tick looks at the books in Auction whose `endsAt` has passed, by ascending ID. A perpetual whose index is not trusted, or that lacks its quorum or a current risk replica, has its end put off to 5 s from now, as has any book while the disks are not Ample. Any other becomes Uncrossing.

An Uncrossing book refuses every order and replace, and every cancel by a trader. [InstrumentNotOpen] Other cancels go on. Index prices are taken as usual. Its steps go through three stages:

1. **Counting.** They visit the bids at or above the best ask, in priority, and then the asks at or below the best bid. One that is not eligible is cancelled, with its own reason. The others' open quantities are added up by price. An order that is cancelled after its visit is taken out of that sum.
   When all have been visited, the auction price is fixed, with the band and the reference of that moment.
2. **Executing.** While the best bid is at or above that price and the best ask at or below it, those two meet:
   - If the bid is not eligible it is cancelled, and otherwise if the ask is not, that is. A perpetual's order is also cancelled if the index is no longer trusted. [MarkMoved]
   - If both belong to one account, the one with the higher order ID is cancelled. [SelfTrade]
   - Otherwise they execute at the auction price, for the smaller of their open quantities. The older is the maker for rounding and is settled first. Both pay the larger of 0 and their maker's fee, and both fills have liquidity Auction.
     The feed gets one `BookTrade` with order ID 0, and then a `BookOrderReduced` for each of the two, for as much as was shown. An iceberg is refilled as usual if that uses up what it shows.
3. **Clearing.** While the book is still crossed, the newer of its best bid and best ask is cancelled. [Unfilled] That happens only where the band, or a cancel, has kept them from trading.

It then becomes Open, and its feed gets `AuctionUpdate` with the price and the volume that was executed, and `InstrumentUpdate`. A spot book's reference is set by that price as by any execution.

An order executes at its own price or better, and is not lapsed, so its hold covers the fill as it does on an Open book. A reduce-only order was trimmed when it was accepted, so it cannot open a position here either.

## What to try first in the model

- **A liquidation cancels the account's stops,** since they are among its orders. That may surprise a trader whose stop-loss lay just beyond. The alternative is to spare those that are reduce-only, which hold nothing.
- **A stop by the last trade can be set off by a wash trade** between two accounts on a thin book. The band bounds that, and the mark is the default.
- **Stops can fill the venue's allowance for sweeps,** and so cut short other traders' orders for a moment in a crash.
- **Nothing is liquidated during an auction,** so a long one on a perpetual is a halt for the fund's bound.
- **An uncrossing book refuses cancels** for as long as it takes, which is about 0.3 s for 100,000 orders if a `Proceed` comes every 2 ms.
