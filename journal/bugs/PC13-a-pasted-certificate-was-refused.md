# PC13: A pasted certificate was refused, and other ordinary input was misread

Status: fixed.

Found by: a model's test against the specifications.

## How it showed

1. The Java client refused a `nodes.pem` whose lines ended in a blank, which the nodes took.
2. `directory = "~/x"` meant a folder named `~` beside the cluster file.
3. A no-break space after a password, or quotes around a short one, became a part of it.
4. One KeyUpdate from a client that pads its records to 1,024 bytes ended its connection.

## Cause

PEM was read by Netty, by Bouncy Castle and by the JDK, each with its own rules. Nothing looked for a `~`. A password's line lost only ASCII blanks. The ration of records without data took padding for many key updates.

## Fix

1. `Pem` is the only reader of the cluster's keys. It ignores white space and text between blocks, and names a missing first or last line.
2. Such a path is refused. To expand it would have started a node that already uses that folder with an empty disk.
3. A no-break space at either end is dropped, and any other letter outside ASCII is refused with its line. Quotes may be a part of a stored password, so they are named only when the venue refuses it.
4. Under BoringSSL a record counts once. Under the JDK's engine a long one still counts as several, but only against the next.

## Test

`OrdinaryCertificatesTest`, `ClusterFileTest`, `PasswordsTest` and `PaddedRecordsTest`. With `openssl s_client -record_padding 1024`, a front end closed the connection at the first KeyUpdate before, and now took three.

## Cost

None.
