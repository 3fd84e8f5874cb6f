# TT3: Three small faults of attached stops and leverage

Status: fixed before any release.

Found by: plain use of the new features.

| How it showed | Cause | Fix |
|---|---|---|
| A replace moved a bid below its own stop-loss | Only a new order was checked, in the rules as in the core | A replace of either is checked too |
| An attached trailing stop could not be replaced by FIX with its own fields | An ExecInst without `E` ruled out reduce-only, and such a stop must have an ExecInst | It rules nothing out for a trailing stop |
| A CollateralAssignment that named its book by SecurityID changed every book | That tag was ignored | It is refused without a Symbol |

The tests are `AttachedStopsTest.noReplaceTakesAnOrderPastItsOwnStop` and `FixOrdersTest.aTraderIsolatesAPositionAndGivesItStops`. A replace tests one more flag of its order.
