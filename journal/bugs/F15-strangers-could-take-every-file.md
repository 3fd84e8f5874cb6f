# F15: Strangers at the port for market data could hold more sockets than the process has files

Status: fixed.

Found by: a model's review of the fix for F11.

## How it showed

In a review of [F11](F11-a-mass-move-was-late.md). No release had it.

## Cause

To make room for the subscribers of a lost front end, each thread held 4,096 idle sockets and 10,000 waiting logins, in place of 1,024 in all. With four threads that is 56,000 files, which anybody could take without a password.
The same process usually serves traders, and may be allowed only 20,000.

## Fix

Beyond 1,024 of each kind, strangers only borrow the thread's share of the subscribers' places that are free. The operator has allowed files for those already.

## Test

`StrangersTest.strangersBorrowOnlyThePlacesThatAreFree` failed before, and `fourThreadsShareThePlacesThatStrangersMayBorrow` holds for the whole process. F11's crowds still get in.

## Cost

A thread can hold 1,024 more sockets than before F11. A flood of logins takes the room that a crowd would have borrowed.
