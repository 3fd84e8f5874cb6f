# Z62: A perpetual with no feeds took new risk

Status: fixed from cluster version 7.

Found by: a review of the promises.

## How it showed

After `set-feeds --none`, a perpetual took opening orders at one operator's price. The front end let that request through because such a book was thought to take only closing orders.

## Cause

Its quorum was 0, which it always had.

## Fix

It takes only closing orders.

## Cost

A venue that prices a perpetual by hand must give it three feeds. Several tests did so, and now run feeds.

## Test

`IntoVersionSevenTest.soDoesOneWithNoneUntilTheVersionGoesBack`.
