# K22: With one sequencer of three dead, rebooting the machine of another stops trading until an operator acts, and a wiped one leaves no margin while it catches up

Status: partly fixed.

## How it showed

The rebooted member says that it waits for the dead one.

## Cause

Let A survive, C be dead and B reboot. In one history nothing else happened. In another, A was cut off, B and C committed more, and B's disk went back. A and B hold the same bytes in both, so three members alone cannot go on in the first without losing orders in the second. A wiped member cannot count before it holds what it is counted for.

## Fix

A restart of the process alone no longer waits (D14). After a reboot a fourth party would have to remember, and relays do not hold all that was committed. The ways out remain five sequencers, an empty replacement for the dead one, or the runbook's override.

## Test

`NoSpareTest.aMachineRebootsWhileAnotherIsDead` is expected to fail.

## Cost

None.

## Still open

With one sequencer of three dead, rebooting the machine of another stops trading until the dead one returns or an operator acts, because nobody else can show that the rebooted disk is not an old one. Nothing is lost, and five sequencers do not have the problem with one dead (`NoSpareTest.aMachineRebootsWhileAnotherIsDead`).
