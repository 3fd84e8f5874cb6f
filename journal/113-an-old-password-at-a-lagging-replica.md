# 113: An old password at a lagging replica

**Problem.** A gateway checked a password against its own core, which may lag. `LoginTest` now shows it: cut a gateway from the
stream, change the password, log in there with the old one, and the client got the session and all its history. Writing that
test found a second way in. A login that waits for history was admitted against the session's *newest* epoch, with a password
checked up to 100 ms earlier, so it could evict the owner of the new password.

**Options** (reasoned).

| Option | Verdict |
|---|---|
| The `Login` record names the credential that was checked, and the core refuses a stale one | Sequencers raise the epoch without knowing the core, so the two would disagree about it. Old and new binaries would also differ during a roll |
| A change of password raises the epoch | The sequencers would have to read requests |
| Ask the leader for the head before each check | One more round for each of 60,000 logins |
| Check again when the gateway reaches its own `LoggedIn` | Chosen: by then its core holds everything sequenced before the login. One more SHA-256, and no record changes |

**What it leaves.** The stale login is sequenced before it is refused, so it ends the session's connection. It names the epoch
that the lagging gateway knew, so that can only be a connection from before the change.

**Roles that only read** do not sequence logins. They close a connection when they apply the change, and check before each
send, because a change and later output arrive in one cycle. The check compares a counter, and hashes only when some
credential has been set. Drop copy's answer to a Logon needs a number from the sequence, so there the rule is exact too.
