# 1640: One timeline for each request of the back office

**Problem.** A server of the back office lives through a restore. What it had read before, such as an asset's ID or that no records were lost, was then used in the new timeline ([BO1](bugs/BO1-a-waiting-sign-up-got-a-lost-customers-account.md), [BO2](bugs/BO2-a-deposit-was-booked-in-another-asset.md)).
Checking again just before each change would only narrow the gap, since a server can be paused between any two steps.

| Option | Verdict |
|---|---|
| A field for the timeline in each of seven requests | Not built. It helps only once version 7 is active, so a second way would be needed until then. The server cannot even ask which version that is |
| A query for the timeline before and after each request | Not built. It adds up to four queries to a deposit, which has none, and still leaves the change itself untied |
| **Tie the connections** | Chosen. It costs no message |

Every connection already names its timeline in Login Accepted, and carries nothing from a later one. So an `Errand`, which is one caller's request, takes the timeline of its first read, and fails with 503 if a later read has another.
It sends changes only through a login that ends in any other timeline (`SessionConfig.onlyIn`). The library used to resend unanswered requests there.

That leaves a request that a surviving front end had already taken when the records were lost. The core marks such a session as outdated, and refuses its orders. From version 7 it refuses an operator's requests too, if the venue has ever lost records.
Refusing them after every restart would have been simpler to state, but would give new rejections to programs of venues that have lost nothing.

The tie holds for every new timeline, and not only for those that are known to follow a loss, because a restart on old disks can lose records unnoticed.

**Wrong guess.** We first closed the session only at its next turn. Login Accepted and `LoggedIn` can come in one read, and the second resends, so it must close at once.

**Not done.** Commands other than those for money still look a symbol up and then log in, with no tie between the two. `OperatorCommand.relyingOn` is there for them.
