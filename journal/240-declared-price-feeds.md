# Declared price feeds, and a gate on risk

The venue inferred a book's feeds from who had spoken. So silence shrank the quorum, and each patch of [K12](bugs/K12-a-wild-price-was-believed.md) and [M12](bugs/M12-one-wrong-feed-of-three.md) left another way for a wrong feed to be alone. It also assumed that somebody was liquidating ([U12](bugs/U12-positions-opened-with-nobody-liquidating.md), [C2](bugs/C2-risk-replicas-fall-behind.md)).

This entry was written afterwards, from the change and its tests. The other options were argued, and not built or measured.

## Feeds

| Option | |
|---|---|
| More rules for a feed that is alone | A wrong feed beside two silent ones writes the same records as a sound feed beside two dead ones, so no rule can tell them apart |
| Count the enabled feed sessions | Disabling a broken feed would lower the quorum just when the venue is weakest |
| **Declare the feeds and the quorum in the listing** | Only `SetFeeds` changes them. It deleted the pace, fresh starts and checks across books of a lone feed |

The cost is that two stopped feeds of three close a perpetual to opening orders. An operator can then set the index by hand, which is refused while a quorum is alive.

## Risk

| Option | |
|---|---|
| Go by a risk replica's announcements | One that is alive but 30 s behind would count |
| Let the replica say that it is current | Behind a slow link it cannot tell |
| **Let it say which time it has seen** | The core compares that with the time of the record |

Closing the book to new positions does not save the accounts that are already falling. So while no replica is current, the core names 20,000 accounts at each tick itself. Doing that always would make every replica pay for it all the time.

## The ceiling

A price has a ceiling so that price times quantity fits 64 bits ([U5](bugs/U5-a-price-could-not-pass-its-ceiling.md)). A far higher default would take the same factor from the largest quantity of every book. `SetLimits` instead trades one for the other when it is needed, and checks the open positions against the new limits.
