# SK1: Programs that shared a key shared one notice of lost history

Status: partly fixed. Programs that share a key and an address need a name.

Found by: a second look at the known issues, at 908eb3d2.

## How it showed

After a restore, the first program to use a key at a server was told of the loss. Any other with that key went on trading on orders and fills that had been undone.

## Cause

The notice belonged to the key.

## Fix

It belongs to each program, as far as a server can tell them apart: by address, by the header `X-Program`, and by each connection for orders that lived through the loss.

## Still open

Two stock programs at one address, with one key and no name, share the notice over REST. Their requests are the same bytes, and only their connections differ. Telling each connection once would never let in a client that connects for each request, and would tell a program with a pool of connections again whenever it opens one. They can name themselves, or watch `retExtInfo`.

## Test

`eachProgramThatSharesAKeyIsTold` in `testing/ccxt/loss.test.js`.

## Cost

A program whose address changes is told again, up to 64 times.
