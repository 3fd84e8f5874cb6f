# U17: An account under the kill switch could still be withdrawn from

Status: fixed.

Found by: a trial of a8213a42 as a new user.

## How it showed

`kill-switch` said that the account was blocked, and a withdrawal from it then succeeded.

## Cause

Blocking stops only orders, and nothing stopped withdrawals.

## Fix

`FreezeWithdrawals`, and `meridian freeze`, stop them for one account or for the whole venue. `kill-switch` says that it does not, and names that command. The two stay apart because a runaway program is no reason to keep its owner's money, and a disputed payment is no reason to keep a trader from closing. A repeat of a withdrawal from before the freeze is still answered as a repeat.

## Test

The two tests of freezes in `TransfersTest` failed without the fix. `VenueCommandsTest.theKillSwitchNamesTheCommandThatFreezesWithdrawals` runs the commands.

## Cost

None.
