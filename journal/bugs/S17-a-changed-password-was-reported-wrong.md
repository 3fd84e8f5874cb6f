# S17: if its answer was lost, `change-password` said that the password was wrong, although the change was made

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

The connection was cut just after the request. The command failed, and so did every later one.

## Cause

The client logged in again with the old password, and the command took that refusal for the request's. `open-session` kept no note of its password at all.

## Fix

Both note the password first (`NewPassword`). On any end but an outcome they try the new password, and keep it if it works. Otherwise they say that the request may have been carried out, and where the password is.

## Test

`PasswordsTest.aChangeWhoseAnswerIsLostIsFoundOutAndKept` and `aChangeThatMayStillHappenSaysWhereItsPasswordIs`. `S17-changed-password-reported-wrong` says gone.

## Cost

None.

## Review

The note was appended to the file as it was. Operators are told to edit that file, and if their editor left the last line unended, the note became part of that line's password, which could be the operator's own.
A line is now ended first. `PasswordsTest.aNoteDoesNotRunIntoTheLineBeforeIt` failed before.
