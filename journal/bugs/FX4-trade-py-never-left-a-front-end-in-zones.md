# FX4: In a venue with zones, `trade.py` never left a front end that was cut off

Status: fixed.

Found by: a model's test of the client libraries on real processes, at f7269d1f2.

## How it showed

A cancel had no outcome for as long as the fault lasted, while another front end was prompt.

## Cause

A scout took its first packet for the answer, and with zones that is the notice `zone`. A scout that found nothing better also left the client's own front end at the head of the list, so the next login went back there.

## Fix

A scout reads on until it is answered, and the list is turned past the client's own front end.

## Cost

None.

## Test

`PythonScoutTest`, in zones. No test covers the turning of the list.
