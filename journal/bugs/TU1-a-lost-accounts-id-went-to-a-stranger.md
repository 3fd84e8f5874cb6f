# TU1: A lost account's ID went to a stranger

Status: fixed before any release.

Found by: an outside test of the back office across a restore, at a54928fff.

## How it showed

A sign-up got account 13, and a restore lost it. The next customer got 13 too. The operator's program went on repeating the first one's deposit, as the manual says, and the second was credited.

## Cause

The server took the number above the highest that the venue had, and nothing that the venue keeps knows of the lost ones.

## Fix

After a timeline that follows a loss, a new sign-up gets 410 until the caller has named the highest number that it was ever given. The server opens an empty account above that, with a key that marks the loss as answered, so it still stores nothing.

Skipping a fixed range would have needed no step, but nothing bounds how many sign-ups a restore loses. Numbers drawn from a hash would only have made it rarer. The first fix waited for `confirm-access`, which missed promotions (TU3), and could be given without the number.

## Test

`RecoverTest`, whose recovery begins such a timeline.

## Cost

One more query in each sign-up, and one more step after a loss.
