# A back office that stores nothing

**Problem.** A venue needs an HTTP API for sign-ups, deposits and withdrawals that wait for approval, with every change safe to repeat. The core was to get no new record for it.

A server with a database of its own is the usual design. But then who was paid would rest on a store that is not replicated with the venue, and that a restore of the venue leaves ahead of it. So all state is kept in the core, in two things that it already remembers for good: transfers' references, and API keys' numbers.
The rejected options below were reasoned about, and not built.

## Roles

The caller's password is that of an operator's session, and the server logs in as it. The core thus enforces roles and records who acted, and the server has no rights of its own. One shared session with tokens would have needed a second copy of the roles.
The price is that a session has one login, so a program needs one session for each server.

## Holding a withdrawal

| Option | Why not |
|---|---|
| A table of pending withdrawals in the core | It is the cleanest, with one record for each step and kinds of its own in the ledger. It needs new records, and [1142](1142-reversals-and-busts.md) has its outline |
| Withdraw at once, and deposit again to cancel | Approval then leaves no trace, so nothing stops a cancel after the payout, and the cover is not checked again |
| Move it to a sub-account | Only a trader's session can, and such references are forgotten |
| **A holding account, with one reference for both decisions** | Chosen |

Approval withdraws from the holding account, and a cancel deposits to the customer, both under `end:...`. The core carries out one transfer for each reference, so it decides the race.
A cancel pays the customer first and empties the holding account afterwards. The other order never counts money twice, but it could not cancel during a freeze of the venue, which is just when staff want to.

Traps that turned up on the way:

- The core refuses a like transfer under a reference that looks retyped. At the holding account, two customers' `w-1` and `w1` would collide, so later steps have the account in their references, at a fixed width.
- A deposit whose reference a customer chose could pass for a step. The API and the files refuse those forms.
- The first draft of the manual named account 9 as the holding account, which is a trader of the example venue. The server now holds money only in a blocked account.
- An account's own freeze is checked by a query just before approval, and not in the same record. A freeze in those milliseconds comes too late, as if it had come just after.

## Choosing IDs

A repeated sign-up must find its account, and no query maps a name to one. But an API key has a 63-bit number that a query shows. So a sign-up always makes a key, whose number is a hash of the idempotency key, and the same hash fixes the order in which session IDs are tried. That is a hash table with open addressing, whose slots are the venue's sessions. Slots are never freed, so a repeat meets its key before it meets a free slot.

My first plan hashed over all 990,000 IDs. The core counts 672 bytes for every number up to the highest session ID, so the first customer would have cost 670 MB. Three tries in each of a series of doubling ranges keep the IDs low:

| Keys | Highest ID |
|---|---|
| 1,000 | 15,709 |
| 10,000 | 67,809 |
| 20,000 | 132,774 |

Each try is a query, so sign-ups slow down as the venue grows, to at most about 25 tries while most IDs are free. A field for a name in `OpenAccount` would end all of this, and should come with the next records.

## The stream

The history's tables already have every fill, liquidation and transfer, certified, and committed together with their progress. The stream reads them by record, which took three indexes.
Drop copy has only the accounts of one firm, and a replica of its own would keep only four days.

A cursor has the timeline and the number of mendings beside the record, so that a reader is told when the history has changed behind it. Pages end on whole records, since the rows of `transfers` have no key.
Polling with a wait was chosen over server-sent events, because the reader must store the cursor with the events anyway, and generated clients can do it.

## Checks

[The drill](../experiments/back-office-drill/drill.mjs) makes a client from the OpenAPI description with swagger-client, and checks every answer against that description. It sends each change twice at once, to servers chosen at random, and races each approval with a cancel, while 100,000 deposits load.
It kills the leader, a front end, the history node and each server. In its one run, 423 customers each got one account and one deposit, and exactly one decision. A reader that followed throughout had the same 119,184 events as one that began afterwards, their sums were the balances, and `reconcile` found no difference.

A cursor after lost or mended records is tested only on a prepared database, and not through a real restore.
