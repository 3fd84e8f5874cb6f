// After a restore, nothing that ccxt or a program repeats by itself uses up the notice of the loss.
import assert from 'node:assert/strict';
import { newTrader, place, play } from './scenes.js';
import { meridian, patiently } from './venue.js';

const SPOT = 'BTC/USD';
const LOSS = /10016.*history was lost/;
const [pager, resender] = [await newTrader(501), await newTrader(502)];
await meridian('backup --to PLACE');
for (const trader of [pager, resender]) await place(trader, SPOT, 'buy', 0.001, 60_100);
await meridian('kill every disk');
await meridian('restore --from PLACE');
await meridian('up');

async function pagingLeavesTheNoticeForTheFirstOrder() {
  assert.deepEqual(await patiently(() => pager.fetchMyTrades(SPOT, 1, undefined, { paginate: true })).catch((failure) => (LOSS.test(failure) ? [] : failure)), []);
  await assert.rejects(place(pager, SPOT, 'buy', 0.001, 59_000), LOSS);
  await place(pager, SPOT, 'buy', 0.001, 59_000);
}

/** A program that has not heard the refusal sends the same order again. */
async function aResendIsToldToo() {
  const send = () => place(resender, SPOT, 'buy', 0.001, 59_000, { clientOrderId: 'again' });
  await assert.rejects(send(), LOSS);
  await assert.rejects(send(), LOSS);
  await patiently(() => resender.fetchMyTrades(SPOT));
  await send();
}

await play(pagingLeavesTheNoticeForTheFirstOrder, aResendIsToldToo);
