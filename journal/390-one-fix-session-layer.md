# 390: One FIX session layer

## Problem

Drop copy and recovery each read session messages in their own way, and neither followed the standard's test cases. Gaps were ignored, a SequenceReset moved nothing, a garbled message ended the session, and any CompID passed after the Logon. Order entry will need all of those.

## Options

| Option | Result |
|---|---|
| QuickFIX/J as the acceptor | Not tried. It numbers a message as it sends it, from a store of its own. Ours takes each number from the sequence first, and that is what lets any front end continue |
| **One `SessionLayer` for what comes in, with each kind of session numbering what goes out** | Chosen. `FixSessionRulesTest` has the cases, and `FixSampleTest` has a real QuickFIX/J make a gap and two mistakes |

A message beyond a gap is acted on at once. Order entry must instead hold orders back until the gap is filled.

## What we did not mend

A failed Logon still gets a Reject numbered 0, which QuickFIX/J treats as too low before it shows the application anything. A Logout would be shown, but QuickFIX for C++ counts it whatever its number ([231](231-resuming-fix-after-lost-history.md)). A stranger's Logon cannot be given a real number, so an engine that retried a wrong password each second would skip a report each second. A lost report is worse than a reason that is only in a log.
