// After a restore, nothing that ccxt or a program repeats by itself uses up the notice of the loss.
import assert from 'node:assert/strict';
import { admittedSocket, newTrader, place, play } from './scenes.js';
import { meridian, patiently, ready, url } from './venue.js';

const SPOT = 'BTC/USD';
const LOSS = /10016.*history was lost/;
const [pager, resender] = [await newTrader(501), await newTrader(502)];
const [shared, maker, early] = [await newTrader(503), await newTrader(504), await newTrader(505)];
await meridian('backup --to PLACE');
const sockets = [await admittedSocket(shared), await admittedSocket(shared)];
setInterval(() => sockets.forEach((ask) => ask('ping')), 10_000);
for (const trader of [pager, resender]) await place(trader, SPOT, 'buy', 0.001, 60_100);
await meridian('kill every disk');
await meridian('restore --from PLACE');
await meridian('up');
await meridian('confirm-access --changes-are-repeated');
const earlyTries = [];
for (let program = 0; program < 3; program++) earlyTries.push(await place(early, SPOT, 'buy', 0.001, 59_000).catch((failure) => LOSS.test(failure)));
await meridian('resume --all');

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

async function eachProgramThatSharesAKeyIsTold() {
  const named = Object.assign(await ready({ key: shared.apiKey, secret: shared.secret }, url), { headers: { 'X-Program': 'hedger' } });
  for (const program of [shared, named]) {
    await assert.rejects(place(program, SPOT, 'buy', 0.001, 59_000), LOSS);
    await place(program, SPOT, 'buy', 0.001, 59_000);
  }
  for (const ask of sockets) {
    const order = { category: 'spot', symbol: 'BTC-USD', side: 'Buy', orderType: 'Limit', qty: 0.001, price: 59_000 };
    assert.equal((await ask('order.create', order)).retCode, 10016);
  }
}

/** They have one key, one address and no name. The last has rested while the books were closed. */
async function soIsEachThatTriesToTradeBeforeTheBooksOpen() {
  assert.deepEqual(earlyTries, [true, true, true]);
  await assert.rejects(place(early, SPOT, 'buy', 0.001, 59_000), LOSS);
  await place(early, SPOT, 'buy', 0.001, 59_000);
}

async function aBatchFailsAsAWhole() {
  const bids = () => patiently(() => maker.createOrders([59_000, 59_001].map((price) => ({ symbol: SPOT, type: 'limit', side: 'buy', amount: 0.001, price }))));
  await assert.rejects(bids(), LOSS);
  assert.deepEqual(await patiently(() => maker.fetchOpenOrders(SPOT)), []);
  await bids();
}

await play(pagingLeavesTheNoticeForTheFirstOrder, aResendIsToldToo, eachProgramThatSharesAKeyIsTold, soIsEachThatTriesToTradeBeforeTheBooksOpen, aBatchFailsAsAWhole);
