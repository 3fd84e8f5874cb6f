// The first outcome under an orderLinkId is final, whatever has rejected the order.
import assert from 'node:assert/strict';
import { admittedSocket, newSpot, newTrader, play } from './scenes.js';
import { eventually, meridian, patiently, ready, url } from './venue.js';

const trader = await newTrader(2860);
const bid = (orderLinkId, terms) => ({ category: 'spot', symbol: 'BTC-USD', side: 'Buy', orderType: 'Limit', qty: '0.01', price: '58000', orderLinkId, ...terms });

/** @param {object} client @param {object} order @returns {Promise<{retCode: number, retMsg: string}>} its definite answer */
const create = (client, order) =>
  patiently(() => client.privatePostV5OrderCreate(order)).then(
    (answer) => ({ retCode: Number(answer.retCode), retMsg: answer.retMsg }),
    (failure) => {
      const { retCode, retMsg } = JSON.parse(failure.message.slice(failure.message.indexOf('{')));
      return { retCode, retMsg };
    },
  );

async function aCopyIsRejectedThoughTheFundsHaveComeSince() {
  const order = bid('poor', { qty: '20' });
  const first = await create(trader, order);
  assert.equal(first.retCode, 170131);
  await meridian('deposit 2860 1000000 USD --reference more-of-2860');

  assert.deepEqual(await create(trader, order), first);
  const ask = await admittedSocket(trader);
  await eventually(async () => assert.equal((await ask('order.create', order)).retMsg, first.retMsg));
  assert.equal((await create(trader, { ...order, orderLinkId: 'rich' })).retCode, 0);
}

async function soIsOneWhoseSymbolHasBeenListedSince() {
  const order = bid('early', { symbol: 'LATE-USD', qty: '5', price: '10' });
  assert.equal((await create(trader, order)).retCode, 10001);
  await newSpot('LATE', 2860, trader);

  assert.equal((await create(trader, order)).retCode, 10001);
  assert.equal((await create(trader, { ...order, orderLinkId: 'in-time' })).retCode, 0);
}

async function aRateLimitIsADefiniteAnswerToANamedOrder() {
  const slow = await ready(JSON.parse(await meridian('api-key create 2860 --trade --orders-per-second 1 --burst 5 --json')), url);
  const ask = await admittedSocket(slow);
  const orders = Array.from({ length: 30 }, (unused, count) => bid(`quick-${count}`));
  const answers = await Promise.all(orders.map((order) => ask('order.create', order)));
  const limited = answers.findIndex((answer) => answer.retCode === 170005);
  assert.notEqual(limited, -1, JSON.stringify(answers));

  assert.deepEqual(await create(trader, orders[limited]), { retCode: 170005, retMsg: answers[limited].retMsg });
}

async function aStopWithoutADirectionTakesOneTry() {
  for (const triggerPrice of ['50000', '70000']) {
    assert.equal((await create(trader, bid(`stop-${triggerPrice}`, { triggerPrice }))).retCode, 0);
  }
}

await play(
  aCopyIsRejectedThoughTheFundsHaveComeSince,
  soIsOneWhoseSymbolHasBeenListedSince,
  aRateLimitIsADefiniteAnswerToANamedOrder,
  aStopWithoutADirectionTakesOneTry,
);
