// Private streams are opened one after another while the account's resting orders are being filled. A stream hears of responses from a
// little before its list of open orders was made, and must pass on no fill of an order that it does not know.
import assert from 'node:assert/strict';
import { connect, createKey, eventually } from './venue.js';

const SYMBOL = 'BTC/USD';
const STREAMS = 60;

const [maker, taker, watcher] = [await connect(await createKey(11, 'trade')), await connect(await createKey(12, 'trade')), await connect(await createKey(11, 'read'))];
await Promise.all([maker, taker, watcher].map((client) => eventually(() => Promise.all([client.loadMarkets(true), client.isUnifiedEnabled()]))));
maker.enableRateLimit = taker.enableRateLimit = false;

const names = new Map();
const fills = [];
let streams = 0;

async function trade(sender) {
  for (let count = 0; streams < STREAMS; count++) {
    const name = `new-${sender}-${count}`;
    names.set((await maker.createOrder(SYMBOL, 'limit', 'buy', 0.0002, 60_000, { clientOrderId: name })).id, name);
    await taker.createOrder(SYMBOL, 'limit', 'sell', 0.0002, 60_000, { clientOrderId: name });
  }
}

const trading = Promise.all([0, 1].map(trade));
for (; streams < STREAMS; streams++) {
  fills.push(...Array.from(await watcher.watchMyTrades(), (fill) => fill.info));
  await watcher.close();
}
await trading;
assert.deepEqual(fills.filter((fill) => fill.orderLinkId !== names.get(fill.orderId)), []);
process.exit(0);
