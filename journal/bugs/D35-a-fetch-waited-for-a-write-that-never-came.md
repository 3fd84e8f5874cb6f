# D35: A sequencer that fetched its stream could wait for ever

Status: fixed. It was never released.

Found by: `WrongRelayTest.norDoesItStayWhereThatRelaysStreamEnds`, once, on full processors.

## How it showed

An emptied sequencer stayed at record 20,036 of its fetch for a minute, and never became ready.

## Cause

By reading: only an append had the log in `incoming/` written, and nothing is appended while its ring is full. If 2 MiB arrived during one slow write, no further write was ever asked for.

## Fix

The fetch gives that log its upkeep, as the stream's own has. A failed write is then noticed too.

## Test

`StreamRefillTest.evenIfItIsRestartedMeanwhile` waits for the last fetched block to reach the files with no block after it, which it did not before.
