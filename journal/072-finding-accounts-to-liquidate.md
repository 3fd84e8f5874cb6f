# 072: Risk replicas scan, and rank counterparties only on demand

**Problem.** Each index price can put any account under water, and 60,000 accounts cannot be judged inside one record. A crash
puts thousands under at once, and each liquidation is work for every replica on the order path.

**Finding them** (reasoned). An index of accounts by liquidation price would avoid scanning, but under cross margin that price
depends on every other mark, so the index would have to be rebuilt about as often as we scan. The core can clear an account with
margin to spare without visiting its positions, so a plain scan it is: 512 accounts every 2 ms.

**Ranking counterparties** (reasoned). Naming them in every proposal would take a pass over all accounts for each book involved,
and nearly always for nothing, since the book takes the position. So the first proposal names nobody. Only if a bankrupt position
survives it is a ranking made, in steps, and shared for a second. Deleveraging is thus later by one round trip and one ranking.

**Two replicas.** Both propose, and the account's liquidation count makes the second proposal void. Electing one proposer would
halve at most 4,000 small records a second, at the price of a failover during the very minutes when it matters.

**Not spinning.** A solvent account below maintenance with no bids in reach cannot be closed, and each attempt is a record that
cancels its orders. With rests doubling from 100 ms to 2 s, `RiskTest` sees at most 10 proposals from each replica in 10 s. The
price is that bids which return may wait 2 s to be used.

**Certified first.** The core checks that a liquidation is due, but not that the ranking is fair. So a proposal, like any other
output, waits until the state it was made from is certified.

**Measured** in one `selloff` run on a badly overloaded machine (load 47 on 32 cores; it failed on late outcomes): 7,849 liquidations,
every one as the reference model predicts. In a 10 s profile during the fall, scanning and proposing were 182 of the risk replica's 726
samples. Its thread used 41-43% of a core, and a matching replica's 38-42%.
