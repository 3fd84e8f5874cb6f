# UL38: A starved web server refused cancels

Status: partly fixed.

Found by: [the reproductions before 0.6.0](../1462-every-reproduction-before-0.6.0.md).

## How it showed

At a load average of about 250, every cancel of [ST1](ST1-readers-kept-a-trader-from-cancelling.md)'s scene got status 503.

## Cause

That run was not traced. Reading shows two ways to it. A cancel had the 1.5 s of an order, even if it could have been sent at that moment. And the login for it was dropped when it was refused, so a login that took longer never ended.

## Fix

A cancel is sent for up to 5 s if its session is ready. A login goes on for 5 s after a cancel has been refused, and so serves the next try.

## Cost

Such a login can displace the same key at another server once. The first cancel is still refused if a login takes over 1.5 s. The scene was not run again at that load.

## Test

`LateCancelTest`.
