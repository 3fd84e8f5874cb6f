# CE1: The reference model shared a tick's cancels with its liquidations

Status: fixed.

Found by: `DifferentialTest`, once its proposals had lines.

## How it showed

In seed 1200000011, a tick cancelled 10,000 orders of a queued job and then called the roll. The core cancelled a bankrupt account's orders and closed its position, and the model did neither. A checker would have reported a sound venue as wrong.

## Cause

The rules gave 10,000 cancels to a record in one place, and to a liquidation in another. The model followed the first, and the core has always followed the second.

## Fix

The rules now say that each liquidation of a roll call counts as a record there, and the model follows them. The core is unchanged, so it costs nothing.

## Test

`DifferentialTest.theyAlsoDoUnderVersionFive` failed without the fix.
