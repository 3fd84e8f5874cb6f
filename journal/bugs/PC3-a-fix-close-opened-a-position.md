# PC3: A FIX order that said "close" opened a position

Status: fixed.

Found by: a check against the FIX 4.4 standard, at 908eb3d2.

## How it showed

On a flat account, a sell with PositionEffect `C` filled and left a short. Orders with a SettlDate or an option's terms were taken as plain orders.

## Cause

The front end had a list of tags to refuse, and ignored all others.

## Fix

`OrderFields` lists the tags that are honoured or known to be harmless, and refuses every other below 5000. It also refuses a term that is given twice, and covers mass cancels. PositionEffect `C` means reduce only, and SecurityType must suit the book.

Tags from 5000 on are still ignored. The standard gives them no meaning but by agreement, the manual has promised it, and engines add their own.

Two smaller mismatches went with it. A triggered stop's report has ExecRestatementReason, and the routing fields of a Logon are returned.

## Test

`OrderFieldsTest`, and in `FixOrdersTest` `anOrderThatSaysThatItClosesOpensNoPosition`, `noFieldThatChangesAnOrderIsIgnored` and `answersGoBackByTheRouteOfTheLogon`.

## Cost

An engine that sends a harmless tag which the list lacks has its orders rejected, with a Text that names the tag.
