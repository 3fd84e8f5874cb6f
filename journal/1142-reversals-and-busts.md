# Reversing a deposit and busting a trade: a design

This was the design before either was built. [Journal 1242](1242-corrections-as-built.md) says what changed.

**Why the present requests do not serve.** A `Withdraw` takes only what is free, so it fails once a deposit has been spent, and the ledger would call it a withdrawal. No request moves a position.

## `ReverseDeposit`

It has the deposit's reference, and is itself remembered under a number that is derived from that. So it happens at most once, and needs no amount. The core already keeps each transfer's account, asset and amount.

1. Cancel the account's orders, as a block does, so that their holds are free.
2. Take what is free of the amount, and no more. Taking margin would push the account into a liquidation whose loss the insurance fund bears, which pays a bank's recall with other traders' cover.
3. Take the rest from the venue's fee balance in that asset. If that is too small, or the cover would turn negative, reject the whole request before step 1, with the sum that is missing. The venue then pays that in and repeats.
4. Lower the asset's supply by the whole amount, so that conservation holds as it is written.

No balance becomes negative, so no invariant changes. The ledger gets the kinds `DepositReversal` and `ReversalLoss`. What the customer still owes is a matter for the venue's own books, and staff should freeze the account first.
Step 3 needs a way to pay into the fee balance, which `Deposit` to account 0 could become.

## `BustTrade`

The core does not remember executions, and should not. The request therefore carries the book, both accounts, the price, the quantity, both fees and the execution's ID, which the server reads from the history. It is remembered as a reference that is made of the timeline and that ID.
Since the core cannot check those terms, the request can move value between any two accounts. It is for administrators only, and its price must be bounded as an order's is.

- **It is booked as the opposite trade at the old price,** with the fees given back. Rolling state back would undo everything that has followed.
- **On spot,** each side gives back what it has free, and the fee balance makes up the rest, as above.
- **On a perpetual,** the opposite trade can open a position for a side that has closed since. Work out both accounts' margin as it would be afterwards. Pay from the fee balance what either lacks of its initial margin, or reject. A winner who has withdrawn thus costs the venue, and never the fund.
- **Funding that was paid meanwhile stays paid.** Open interest and position limits are checked as for an order.
- It sets no last price, triggers no stop and enters no candle. Both sides get fills with a new liquidity `Bust`, and drop copy a trade cancel that names the execution.

The search for theft must get both requests, with staff and a trader as one party, and show that only the fee balance can lose.

## With the same version

`HoldWithdrawal` and `EndHold` could replace [the holding account](1141-a-back-office-that-stores-nothing.md) behind the same HTTP paths. Held money must leave the balance and not join `holds`, which liquidation adds back to a negative equity.
`OpenAccount` could take a reference and choose its own ID.

The API would gain `POST /v1/deposits/{reference}/reverse` and `POST /v1/executions/{id}/bust`.
