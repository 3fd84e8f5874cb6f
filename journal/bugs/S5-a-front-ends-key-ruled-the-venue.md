# S5, K14: any node's key was good for every port and every ID, and could not be revoked

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

With one front end's key and no password, a script read the stream, deposited 9,000,000 USD as the operator, and attested as two witnesses, so that every replica fenced itself.

## Cause

A port checked only that the nodes' authority had signed the caller's certificate. No role learnt whose it was. The leader took any writer's ID, a login carried no proof of a password,
and a request needed only the session's epoch, which every desk hears.

## Fix

- A link between nodes knows its peer. Both ends check the certificate's name against the cluster file, and the port against that node's roles (`NodeTrust`, `PortRights`).
- Attestations, Raft greetings and a desk's address count only under the peer's own ID.
- The leader takes from each node only the input that its roles need (`InputRights`).
- A login needs a ticket, which a gateway replica gives for the right password (`LoginTickets`). It is an HMAC over the front end, the session and the epoch. A signature would need no shared secret,
  but checking 60,000 would take the leader a minute. A proof checked by the core would come too late, since numbering has by then ended the owner's login.
- Numbering remembers which node made a login, and takes the session's requests from no other. A gateway replica replays a session's responses only to that node.
- `meridian keys --revoke` takes a node's name. Its open links end within a second.

Sending senseless questions with a front end's key showed three more ways to end or fence a replica: a replay of a wild key, a replay from a risk replica, and a book read from a wild price. A query for a
session that does not exist, and a body that is too short, would have been two more. All are now refused.

A review found four more ways to misuse a key, which are now shut.

- A ticket that was held back stayed good across a change of password, and with it a thief acted as an operator after the runbook had been followed. A ticket now also covers a mark of the credential.
  The login carries that mark (`ProvenLogin`), and if it is no longer the session's, the core locks the session and logs it out at once.
- A login with a good ticket and a payload that the core could not read raised the session's epoch in numbering alone. Nobody could ever log that session in again, whatever was then revoked or changed.
  The leader now takes only a whole `ProvenLogin` that names the front end which wrote it.
- A login that `put-back` returned to the sequence belonged to no front end, so any could use it. It now stays with the one that it names.
- A node could tell the sequencers that it was present in any role, which is how they decide who should lead. Only its own roles now count.

Two more were shut after that, and [S23](S23-a-copy-of-a-key-acted-for-the-originals-sessions.md) is a third.

- Every `clearing` front end was sent every firm's reports. A replica now sends them, replays them and takes word of their delivery only on a link that has shown the firm's present password.
  Two links may then differ, so the front end knows these messages by their numbers (`PrivateCopies`), and has a hole replayed. Putting each logon in the sequence would have
  changed the rules and the core's state, and enciphering the reports would still have shown which firm made each trade.
- A key could guess at the replicas without limit. After a wrong password, its checks of that session now wait in line, at 100 a second (`GuessLines`). Nothing is refused, because honest front ends pass
  strangers' guesses on. They keep the line short (`Guesses`), and a link with far more in it is closed.

A second review found four faults in that limit.

- Guesses that were spread over sessions had none, though each is as likely to hit as any other. A key now has 10,000 wrong passwords a second in all (`WrongPasswords`). Right ones are free, so 16,000 sessions that move at once do not wait.
- Any number could queue for an operator's slow hash before the first was found wrong. The line now begins with the first.
- One new address could take all of a port's places for a session, so a few dozen kept its owner out. Each now has one.
- With `feeds_connections_per_account` in the hundreds, a change of password had an honest front end's links closed. The line now has room for those connections.

## What a front end's key still allows

It can act for whoever logs in through it. It is sent that session's responses until the next login elsewhere, even after a change of password.
Any front end can cost the venue time: nothing limits its links, batches or open questions, with many links it can have the lead moved, and it can call its queries an operator's. A copy of its key can hold up the original's logins by guessing. A replica's, relay's or sequencer's key is trusted further, as docs/deploying.md lists.

## Test

`KeyRightsTest` tries thirteen kinds of key with each kind of message, with every node in its own process. `DropCopyTest` has the holes, `GuessLinesTest` the limits, and the harness's `StrangersTest` and `LoginTest.guessersWhoEachTry...` the owner's wait.
Also `StolenKeyTest`, `StolenTicketTest`, `InputRightsTest`, `NumberingTest.aLoginThatIsPutBackStaysWithItsFrontEnd`, and `KeyChangeTest` for revocation. `S5-front-end-key-rules-the-venue` says gone.

`TlsTest.eachPortCanHaveItsOwnAddressWhichTheNodesKeyThenNames` called with the key of a node that its cluster file lacked. That node is now in the file.

## Cost

Raft entries have format 3, and a login's verdict is 16 bytes longer. With keys a login's record is 8 bytes longer. With keys the leader copies and walks each batch once more, and each login costs two HMACs; neither was measured.
Sequencers and gateway replicas need a file `NAME.tickets`. A node that is new to the cluster file is refused until the others have been restarted or readdressed. `replay` needs a replica's key.
A firm's logon has its password checked twice more. A stranger with more than a hundred new addresses every second can keep a session's first login at a front end waiting.
