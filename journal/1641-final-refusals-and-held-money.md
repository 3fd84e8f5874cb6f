# 1641: Final refusals, and held money

The options that lost were reasoned about, and not built.

## A 422 that stays true

A copy of a request can wait in a paused server, or in a socket during a partition, while its repeat gets 422 elsewhere ([UL14](bugs/UL14-a-refused-deposit-was-carried-out-later.md)). That copy has the same bytes as a deliberate new try.

| Option | Verdict |
|---|---|
| A server drops requests that waited through its own stall | It breaks no caller, but cannot see a delay in the network |
| Answer 503 for every cause that can pass | Callers would repeat a deposit to a mistyped account for ever |
| Use the reference up, as holds did | A bank's reference could then never be booked. That was [CC1](bugs/CC1-the-runbook-used-up-a-paid-withdrawals-reference.md) |
| The core remembers each request that it refuses | It misses the server's own refusals, such as an unknown symbol |
| **Each copy names a number, and a refusal closes that** | Chosen |

The number is a hash of the path, the key, the attempt and, except for a hold, the account, asset and amount in their plainest spelling. So `"attempt": 2` makes a new one. The core's part is one field, `unless`. After the closing the server tries once more, because another copy may have come just before it.

No query says which cluster version is active. So the server sends the field, and sends the request again without it after `FeatureNotActive`. That costs a record for each change until version 7 is active.
These are medians of 40 requests, one at a time, in three alternating runs on three processors of a shared machine:

| Cluster | Server | Deposit, ms | Hold, ms |
|---|---|---|---|
| 0.6.0 | 0.6.0 | 18.1, 12.6, 14.9 | 36.8, 36.6, 39.4 |
| 0.6.0 | This build | 20.3, 19.6, 26.2 | 41.8, 38.2, 53.7 |
| This build | 0.6.0 | 18.1, 14.8, 11.8 | 35.2, 32.1, 29.3 |
| This build | This build | 17.9, 14.5, 10.8 | 40.4, 31.1, 34.0 |

`AccessUnconfirmed` became a 403, which closes nothing. Programs repeat their lost changes as soon as the venue is back, and would otherwise have had them all refused for good.

## Holds

The review proposed one record for a hold and one for its end. We kept the holding account. It must work until version 7 is final, and for every hold that is open then, so nothing could have been deleted. The ledger and the stream would also have changed for every program that reads them.
Instead the core learnt the forms of the steps' references.

For [RV4](bugs/RV4-a-reversal-overlooked-held-money.md), the obvious rule is to refuse a reversal while the account has money held, as for open orders. But the core keeps only hashes of references, so it cannot find the holds of before the upgrade.
A cancel names its hold, however old. So the loss is remembered, and the cancel repays it. Only holds from before the reversal count, since staff may have recovered the loss from the owner by the time of a later one.

## Keys that differ

The skeleton of a reference drops all punctuation, so `9-11` and `91-1` were refused as one retyped. Keeping punctuation would let `2027-0114-77` pass for another than `2027011477`.
Now the places at which digits are parted are remembered, and two texts differ only if they have as many, at other places. A program's keys all have as many parts.
We first let them differ unless one's places included the other's, which paid `123-456-789-012` after `1234-5678-9012`. Keys that differ only in case stay alike.
