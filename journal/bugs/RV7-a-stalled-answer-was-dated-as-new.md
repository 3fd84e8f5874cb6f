# RV7: A stalled answer was dated as new

Status: fixed.

Found by: a model's review of release 0.6.0, from reading. A script then showed it.

## How it showed

An exchange stalled for 15 s within one answer. The feed said nothing, and then printed that price as new.

## Cause

ccxt's timeout ends with the headers, and a quote was dated by its arrival.

## Fix

A quote is dated by the moment at which its request left, after ccxt's own queue. A request is given up after 3 s in all.

A ticker's own time is still not used, since at some exchanges it is that of the last trade. So an exchange whose prices have frozen is still left to the other feeds.

## Cost

A source whose answers take over 0.9 s gives no price, and is named.

## Test

`OutsidePricesTest.anAnswerThatStallsIsGivenUp`.
