# UL21: A median of old quotes was dated as new

Status: fixed.

Found by: a model's list of the bugs that were known but on no list. A script then showed it.

## How it showed

After two of three sources had failed, a price that was over 2 s old was printed with the present time.

## Cause

Quotes vote for 3 s, and the median was stamped when it was printed.

## Fix

The median has the time of its own quote, and is printed only while that is fresh. Letting only fresh quotes vote would have silenced books whose sources are asked less than once a second.

## Cost

A book gets fewer lines.

## Test

`OutsidePricesTest.aMedianIsAsOldAsItsQuote`.
