// Before cluster version 5 a halted book takes no cancels, so cancel-all must say that orders remain.
import assert from 'node:assert/strict';
import { newSpot, newTrader, place, play } from './scenes.js';
import { meridian, patiently, ready, url } from './venue.js';

async function cancelAllSaysWhatAHaltedBookKeeps() {
  const [trader, bystander] = [await newTrader(105), await newTrader(106)];
  const symbol = await newSpot('HALT', 105, trader);
  const kept = await place(trader, symbol, 'buy', 1, 10);
  for (const client of [trader, bystander]) await place(client, 'BTC/USD', 'buy', 0.01, 59_000);
  await meridian('halt HALT-USD');
  const cancelAll = (client) => patiently(() => client.cancelAllOrders(undefined, { type: 'spot' }));
  const open = async (client) => (await patiently(() => client.fetchOpenOrders(undefined, undefined, undefined, { type: 'spot' }))).map(({ id }) => id);
  await assert.rejects(cancelAll(trader), /170210.*HALT-USD/);
  await assert.rejects(patiently(() => trader.cancelAllOrders(symbol)), /170210.*HALT-USD/);
  await bystander.loadMarkets(true);
  assert.deepEqual(await patiently(() => bystander.cancelAllOrders(symbol)), []);
  await cancelAll(bystander);
  assert.deepEqual([await open(trader), await open(bystander)], [[kept], []]);
}

async function cancelAllOverTheRateDoesNotTakeAHaltedBookForEmpty() {
  await newTrader(108);
  const trader = await ready(JSON.parse(await meridian('api-key create 108 --trade --orders-per-second 1 --burst 1 --json')), url);
  const symbol = await newSpot('RATE', 108, trader);
  await place(trader, symbol, 'buy', 1, 10);
  await meridian('halt RATE-USD');
  await assert.rejects(patiently(() => trader.cancelAllOrders(symbol)), /170210/);
}

await play(cancelAllSaysWhatAHaltedBookKeeps, cancelAllOverTheRateDoesNotTakeAHaltedBookForEmpty);
