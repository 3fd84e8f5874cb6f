# SK1: Programs that shared a key shared one notice of lost history

Status: partly fixed. A program that shares a key and an address, and sends no order while the books are closed, needs a name.

Found by: a second look at the known issues, at 908eb3d2.

## How it showed

After a restore, the first program to use a key at a server was told of the loss. Any other with that key went on trading on orders and fills that had been undone.

## Cause

The notice belonged to the key.

## Fix

It belongs to each program, as far as a server can tell them apart: by address, by the header `X-Program`, and by each connection for orders that lived through the loss.

After a loss no book takes orders until an operator opens it. In that time every order gets the notice, and none uses it up. That reaches every program that tries to trade meanwhile, at any server, and refuses nothing that could have executed.
The server's listings can be a second old, so it brings them up to date before it decides that the books are still closed.

## Still open

Two stock programs at one address, with one key and no name, share the notice over REST once the books are open. Their requests are the same bytes, and only their connections differ. Telling each connection once would never let in a client that connects for each request, and would tell a program with a pool of connections again whenever it opens one. They can name themselves, or watch `retExtInfo`.

## An attempt with old connections

[A patch](../../experiments/old-connections) told only those REST connections that had been open before the loss, each as a program of its own. New connections shared a notice as before, so nobody could be shut out.
Stock ccxt programs then lived through a restore, once with the patch and once without.

| How often it was told | The product | With the patch |
|---|---|---|
| Each of two programs with one key, which read every second | 1 and 0 | 1 and 1 |
| The same, if they rest during the outage | 1 and 0 | 1 and 1 |
| One program, which makes eight reads at once | 1 | 8 |

So it does reach the second program, as long as its connection and the server outlive the outage. But a lone program is told once for each connection of its pool, and by the same rule would have an order refused on each.
The manual lets it count on one refused read and one refused order at a server, and a program that tries again only once or a few times would fail by chance. `loss.test.js` is such a program, though it passed its one run with the patch.
The patch was not kept, since it wrongs programs that follow the manual for the sake of those that do not. It would not help after a promotion either, where the clients move to other servers.

## Test

`eachProgramThatSharesAKeyIsTold` and `soIsEachThatTriesToTradeBeforeTheBooksOpen` in `testing/ccxt/loss.test.js`. `LossNoticeTest.aProgramThatRestedUntilAnotherHadBeenToldIsToldToo` is expected to fail.

## Cost

A program whose address changes is told again, up to 64 times. One that was told while the books were closed is told once more afterwards.
