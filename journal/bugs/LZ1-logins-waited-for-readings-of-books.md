# LZ1: After the loss of a zone, each login waited for a reading of a book

Status: fixed.

Found by: a run of `target.toml` on separate machines, at d617d6c8e.

## How it showed

About half of the sessions of the lost zone logged in again only after 2.3 s, and 5,058 outcomes were late. Its subscribers were 2.9 s behind.

## Cause

A replica's roles took turns look by look. A check of a password takes a microsecond, and a reading of a book's levels took up to 2 ms. [Journal 1850](../1850-where-a-lost-zones-sessions-wait.md) has the evidence.

## Fix

Roles share the time for looks equally, and a level is read in a tenth of the time.

## Test

`LookBudgetTest.aRushOfLoginsDoesNotWaitForAsManyReadingsOfBooks` took 3,438 simulated milliseconds before, against its limit of 300.

## Cost

During a rush of logins, books are read at half the pace that they would otherwise have.
