// An order that has traded in a perpetual's auction must have one value.
import assert from 'node:assert/strict';
import { newTrader, place, play } from './scenes.js';
import { eventually, meridian, patiently } from './venue.js';

await play(async function anAuctionsOrderHasOneValue() {
  const [seller, buyer] = [await newTrader(601), await newTrader(701)];
  const symbol = 'BTC/USD:USD';
  await meridian('auction BTC-PERP --seconds 3600');
  await place(seller, symbol, 'sell', 0.01234567, 60_000.08);
  const id = await place(buyer, symbol, 'buy', 1, 60_000.08);
  await meridian('auction BTC-PERP --seconds 1');
  const valueOf = (orders) => orders.find((order) => order.id === id && order.filled > 0).info.cumExecValue;
  const settled = await eventually(async () => valueOf(await buyer.fetchOpenOrders(symbol)));
  await eventually(() => buyer.cancelAllOrders(symbol));
  assert.equal(valueOf(await patiently(() => buyer.fetchCanceledOrders(symbol))), settled);
});
