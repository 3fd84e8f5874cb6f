# O18: After an outage the Python client gave every order a deadline that was too late

Status: fixed.

Found by: a review of the example clients, by reading.

## How it showed

Venue time may leave out an outage, while a client's own clock runs on. From then on `trade.py` added that much to the 1.5 s of every order, so an order that a later fault held up could still execute long after it should have been rejected.

## Cause

Its estimate of venue time could only rise. The Java library also lowers it.

## Fix

The client's own `LoggedIn` and outcomes were stamped after it had asked for them, which bounds the estimate from above.

## Test

`PythonDeadlineTest`, which failed before.

## Cost

None. As in the library, an order that is made before the first answer after such an outage still has the longer life.
