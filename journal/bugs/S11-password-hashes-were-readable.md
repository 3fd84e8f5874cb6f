# S11: fast hashes of every password were readable by every local user, printed in dumps, and needed by front ends

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

The first operator's salt and SHA-256 were in ten files of mode 0644, and in `replay --diff`. A front end would not start without them.

## Cause

Default modes, a dump that printed every column, one check of the cluster file for all nodes, and one hash for all kinds of session.

## Fix

- A node makes its directory 0700, `up` writes the cluster file 0600, and the unit has a `UMask`.
- A dump shows one sum over a credential's words, which tells two copies apart and cannot test a guess.
- Only `matching` replicas need `operator_credential`.
- The commands give operators a PBKDF2 hash of 10,000 rounds. Strangers can ask for it to be checked, so replicas do that in the background, one at a time, and keep a fast hash in memory once they have
  seen the right password (`PasswordChecks`). `change-password` at first used the slow hash for every session, which was [S39](S39-changed-passwords-held-up-logins.md).

An operator who sends `OpenSession` or `ChangeCredential` from her own program chooses the hash herself. The core does not insist on the slow one.

## Test

`PasswordsTest`, `PasswordChecksTest` and `NodeCommandTest`. `S11-password-hashes-readable` says gone. Its last check, of a front end without the credential, now fails for another reason: it moves
the cluster file away from its keys. With the file left in place, that front end starts.

`NodeCommandTest.aNodeRefusesToStartUntilItsSetupIsSafe` expected a front end to demand the credential. It now expects that of a matching replica, and the opposite of the front end.

## Cost

A session with a slow hash waits some milliseconds more at its first login after a replica has started. A salt that begins with `PBKDF2` has a new meaning.
