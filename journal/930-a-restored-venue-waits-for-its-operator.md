# 930: A restored venue waits for its operator

## The problem

A restore takes the venue back to the backup's last record. A key that was revoked after it worked again as soon as the nodes were up, and orders whose cancels had been confirmed could fill ([KN10](bugs/KN10-a-restore-revived-a-revoked-key.md)). The manual told the operator to keep clients away, and nothing enforced that. An override has the same effect on what it gives up.

The revocation is in the lost records and nowhere else, so the venue cannot work out which keys are affected.

## The options

None was measured, since none is on the order path.

| Option | Verdict |
|---|---|
| Start in cancel-only, as after a promotion | Needed, but not enough. `resume --all` is the first thing that an operator types, and the revoked key then trades with nobody having thought of it |
| Store revocations at a third place before confirming them | Most venues have none. It would also be a second consensus, for four kinds of request |
| Have the command line keep its own file of revocations | The console and operators' own programs revoke too, so the file would look complete and not be |
| Lock every session until it is confirmed by itself | Traders could not cancel the orders that have come back, which is the purpose of cancel-only. With 120,000 sessions an operator would confirm them all at once anyway |
| **Start in cancel-only, and refuse to open a book or pay out until an administrator confirms access** | Chosen. It needs one request and one flag, holds for every client of the core, and the sequence records who confirmed |

## What was decided on the way

- `ConfirmAccess` first named the timeline, so that a resent one could not confirm a second loss. That is not needed: a client that resumes across a loss is refused before it can resend.
- A promotion closes the books, but asks for no confirmation. It loses moments and not hours, `meridian lost` lists them, and its runbook has the same step.
- An override that lost nothing closes the books too, since the venue cannot know that. Its operator is at the keyboard, and has two more commands to give.
- The rule waits until version 6 is final, because its state lasts. A backup from before that restores with open books, and `restore` says so.

## What it does not do

Until the operator has revoked it again, the old key can read its account and cancel its orders. An administrator whose own password was changed in the lost records can confirm access. That is recorded, but not prevented.
