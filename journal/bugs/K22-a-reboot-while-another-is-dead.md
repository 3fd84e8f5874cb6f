# K22: With one sequencer of three dead, rebooting the machine of another stops trading until an operator acts, and a wiped one leaves no margin while it catches up

Status: partly fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

The rebooted member says that it waits for the dead one.

## Cause

An old disk looks healthy from inside, and after a reboot only the dead member could show that it is not one. A wiped member cannot count before it holds what it is counted for.

## Fix

A restart of the process alone no longer waits (D14). For a reboot that comes without warning there is no safe fix on three machines, if two other promises are to hold: that any two sequencers can trade, and that one old disk loses nothing.

Let machine A survive, C be silent, and B reboot. Compare two histories.

1. C is dead. B loses power, and comes back with its disk.
2. C was only cut off. At the moment at which B lost power in the first history, A is cut off instead and C finds B again. The two are a majority, so they must trade, and clients are told. Then C dies, and B comes back with its disk as it was at that moment.

All that A has heard, and all that is on B, is the same in both. That includes their relays and witnesses, so no vote among those helps, and B's memory is gone. The second history needs only a second or so more, and a reboot takes longer than that, so clocks do not help either. Whatever goes on in the first history goes on in the second, and loses what B and C acknowledged.

Each way out gives up something else:

| Way | What it gives up |
|---|---|
| B takes the word of a peer that never restarted | Acknowledged orders. `docs/models/rejoin.pml` has this rule as `ONE_SURVIVOR`, and Spin finds the second history |
| A and B vote C out while it is silent, so that every later majority has A in it | That any two can trade: B and C could then do nothing if A died as C came back. It moves the stop from one pair of faults to another |
| A fourth machine remembers what B has promised | Three machines. It must be told before each acknowledgement, which makes it a sequencer |

A review found that the argument holds, but covers less than the bug. It needs B to go down without a word, and everything that B keeps through a reboot to be able to go back.

- An orderly reboot is different. B could tell A, as its last act, where its term and log end and that this life is over. Its next life takes no part until A has answered it, so the second history cannot happen, and A could vouch for the disk. That has been weighed and left unbuilt, because it is neither small nor plainly safe.
  B would have to close its log before its last word and hold up the shutdown until A had it. A would have to forget that word before any later life of B could acknowledge anything, also a life that A never hears: with five members, or during a change of members, B can rejoin without A.
  A word that is kept too long vouches for an old disk, which loses acknowledged orders, where today only time is lost. And `drain` already refuses an orderly stop of B while C is dead.
- So is a machine with a counter that no backup restores, such as a TPM's, and a layout with most witnesses on machines of their own, which could say that no client has heard of anything more. Neither has been tried.

So the remedies remain five sequencers, an empty replacement for the dead one, or the runbook's override, in which an operator supplies the one missing fact: that the disk is not a copy.

## Test

`NoSpareTest.aMachineRebootsWhileAnotherIsDead` is expected to fail.
On real processes, with five sequencers, five witnesses and 5,000 orders a second, one follower was killed, and another was killed and started without its page in `/dev/shm`. In three tries it became ready while the first was dead, and a second trader's longest wait was 0.16 s.

## Cost

None.

## Still open

With one sequencer of three dead, rebooting the machine of another stops trading until the dead one returns or an operator acts, because nobody else can show that the rebooted disk is not an old one. For a reboot without warning no safe fix exists; for an orderly one, none that is plainly safe is known. Nothing is lost, and five sequencers do not have the problem with one dead (`NoSpareTest.aMachineRebootsWhileAnotherIsDead`).
