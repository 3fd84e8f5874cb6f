# S7: Any trader could forge lines in `replay`

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

A rejected request that claimed to be a `NodeAction` printed a line of its own, showing an operator's deposit, and sent escape codes to the terminal.

## Cause

Any template was decoded from any writer, and text was printed as it came.

## Fix

`MessageText` escapes all but printable ASCII. A session's record is decoded only as a request.

## Test

`TranscriptTest`, whose three cases were seen to fail first. The reproduction says "gone".

## Cost

None.
