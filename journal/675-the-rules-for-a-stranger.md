# 675: The rules for a stranger

## Problem

The rules were one page of 19,191 words. It cited its own checks as "check 5 of section 3", kept up to eight checks in one table cell, and stated the price band in two places that differed. A trader with a FIX engine had to read about drop copy to learn how to log on.

## Options

| Option | Result |
|---|---|
| Cut a third of the words | This was the aim, and it was missed. Nearly every clause of the rules decides some output, and the reference model is written from them |
| Fold version 4 into the earlier sections, and number them afresh | Not done, since comments in the code cite the sections by number. Only the band and a few checks were moved |
| A page for each topic, with the old numbers, and steps in place of dense sentences | Chosen. The rules grew to 21,777 words, counting lists' and tables' marks, but the longest page has 3,753 |

The page on the core fell from 1,814 words to about 1,500. The pages for clients kept their length, for the reason that [561](561-the-manual.md) gives, and FIX sessions got a page of their own.

## How it was checked

A script listed each number, name and reason that occurs less often than before, and each was accounted for. Liquidation, prices, the request checks, clearing, FIX requests and the order of a tick's work were compared with the reference model's source.
That found two faults in the old text. Its list of the fields that a message may lack left out several, such as `wholeAccount`, and its formula for margin could be read as adding the slack once instead of for each instrument.

The model that reworded the rules also made these checks. No second model of the exchange has been written from the new text.
