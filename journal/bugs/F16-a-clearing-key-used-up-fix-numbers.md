# F16: A stolen clearing front end's key could use up any firm's FIX numbers

Status: fixed.

Found by: a model's review of the nodes' keys, by reading.

## How it showed

By reading. With no password a thief could put gap fills without end into any firm's stream, and so push a firm that was away past a reset of its numbers. A negative token also made other front ends repeat old reports.

## Cause

The leader took a `ReserveClearingNumber` for any session from any node with the role `clearing`.

## Fix

A reservation needs a ticket, which a `dropcopy` replica gives one front end for one firm's password. The leader makes one without it void (`InputRights`). A front end renews its tickets every 2 s, so that they follow a change of the secret.

A front end that has been shown a firm's password can reserve that firm's numbers, as the firm itself can. Its ticket is good until its key is revoked, which the [runbook](../../docs/runbooks/keys.md) does first. It does not end with the password,
because the Rejects that are read from a firm's last connections must still be sequenced then.

## Test

`StolenTicketTest.aClearingFrontEndUsesUpOnlyTheNumbersOfFirmsThatLoggedOnThroughIt` failed before. There is no reproduction.
A review kept one firm connected while the authorities were replaced, with 3 s between the steps, and it was given its numbers throughout. No test does so, since renewal goes by the wall clock.

## Cost

`dropcopy` replicas need the file `NAME.tickets`, so their keys can now make a login's ticket too. With keys, each reservation costs the leader an HMAC, and each firm a check of its password every 2 s.
