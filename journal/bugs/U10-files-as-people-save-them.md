# U10: Files were refused without their cause, or misread

Status: fixed.

Found by: trying the venue as a new user would.

## How it showed

A cluster file with a byte-order mark was "not valid TOML", one with a comment in Windows-1252 gave only the name of an exception, and a blank after a host gave a stack trace.

Trying the other files in the same ways found worse. A blank after `directory` started the node in another, empty directory. In `passwords`, a byte-order mark hid the first line,
a blank at the end of a line became part of the password, and a backslash was dropped, even from a password that the command line had written there itself.

## Cause

Each file was read in its own way. `passwords` was written as plain lines, but read as Java properties, which have escapes.

## Fix

`TextFile` reads all of them as UTF-8, drops the mark, and names any other encoding as the cause. We do not guess at encodings. Hosts and paths are checked where they are read,
and the refusal gives the node and the key. `passwords` is read as the lines that it is written as, and a line of another form is refused by its number.

The benchmark's files are read in the same way. A workload with `sessions = 2.500` ran with two sessions, because the fraction was dropped. A count or a rate with three digits after a point is now refused as ambiguous,
and so is any other count with a fraction. The files for `--faults` and `--outages` share one reader, which allows comments and any kind of blank. An outage in milliseconds used to overflow into some other time, and is now refused.

## Test

`ClusterFileTest` and `venue.PasswordsTest`. Five of the latter's nine cases failed without the fix. For the benchmark they are `WorkloadFileTest`, `OutsideFaultsTest` and `DeclaredOutagesTest`.

## Cost

A backslash that somebody had doubled in `passwords`, to get around the fault, must be single again.
