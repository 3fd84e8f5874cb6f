# S5, K14: any node's key was good for every port and every ID, and could not be revoked

Status: fixed.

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

## What a front end's key still allows

It can act for whoever logs in through it, and a ticket that it holds back stays good until that session's next login, even across a change of password. It can guess passwords at the replicas, faster than a client may.
A `clearing` front end is sent every firm's reports, and can use up any firm's FIX numbers. It can cost the venue time: nothing limits its links, batches or open questions. A replica's, relay's or sequencer's key is trusted further, as docs/deploying.md lists.

## Test

`StolenKeyTest`, and `KeyChangeTest` for revocation. `S5-front-end-key-rules-the-venue` says gone.

`TlsTest.eachPortCanHaveItsOwnAddressWhichTheNodesKeyThenNames` called with the key of a node that its cluster file lacked. That node is now in the file.

## Cost

Raft entries have format 3, and a login's verdict is 8 bytes longer. With keys the leader copies and walks each batch once more, and each login costs two HMACs; neither was measured.
Sequencers and gateway replicas need a file `NAME.tickets`. A node that is new to the cluster file is refused until the others have been restarted or readdressed. `replay` needs a replica's key.
