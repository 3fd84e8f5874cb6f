// A read is complete, reflects all that its key has been shown, and agrees with every other view.
import assert from 'node:assert/strict';
import { letVenueTimePass, listSpot, newSpot, newTrader, place, play } from './scenes.js';
import { createKey, eventually, meridian, patiently, ready, url } from './venue.js';

const [SPOT, PERPETUAL] = ['BTC/USD', 'BTC/USD:USD'];
const ids = (list) => list.map(({ id }) => id).sort();
const rows = async (client, list, params) => (await patiently(() => client[`privateGetV5${list}`]({ category: 'spot', ...params }))).result.list;
const other = await newTrader(200);

async function aFillThatAReadHasShownIsInTheHistory() {
  const trader = await newTrader(201);
  const signs = [
    async () => assert.deepEqual(await trader.fetchOpenOrders(SPOT), []),
    async () => assert.equal((await trader.fetchBalance()).USD.used, 0),
    async (orderLinkId) => assert.equal((await rows(trader, 'OrderRealtime', { orderLinkId }))[0].orderStatus, 'Filled'),
  ];
  for (const [round, hasFilled] of signs.entries()) {
    const id = await place(trader, SPOT, 'buy', 0.01, 60_000, { clientOrderId: `round-${round}` });
    await patiently(() => trader.fetchMyTrades(SPOT));
    await place(other, SPOT, 'sell', 0.01, 60_000);
    await eventually(() => hasFilled(`round-${round}`));
    assert.equal((await rows(trader, 'ExecutionList'))[0]?.orderId, id);
  }
}

/** More than a page of older orders end last. */
async function pagingFindsEveryOrderSinceATime() {
  const trader = await newTrader(202);
  const seven = (symbol, price) => Promise.all(Array.from({ length: 7 }, () => place(trader, symbol, 'buy', 0.01, price)));
  const older = await seven('ETH/USD', 2_900);
  const before = await letVenueTimePass(trader, 0);
  const newer = await seven(SPOT, 59_000);
  for (const symbol of [SPOT, 'ETH/USD']) await patiently(() => trader.cancelAllOrders(symbol));
  const paged = { type: 'spot', paginate: true, maxEntriesPerRequest: 3 };
  assert.deepEqual(ids(await patiently(() => trader.fetchCanceledOrders(undefined, before + 1, undefined, paged))), newer.sort());
  for (const limit of [1, 3, 7, 10, 14, 15]) {
    const ended = [];
    let cursor = '';
    do {
      const { result } = await patiently(() => trader.privateGetV5OrderHistory({ category: 'spot', startTime: before + 1, limit, cursor }));
      assert.ok(result.list.length <= limit);
      ended.push(...result.list.map((order) => order.orderId));
      cursor = result.nextPageCursor;
    } while (cursor);
    assert.deepEqual(ended.sort(), [...older, ...newer].sort());
  }
}

async function aSymbolThatIsListedAgainKeepsItsPast() {
  const trader = await newTrader(203);
  const symbol = await newSpot('AGAIN', 200, trader, other);
  async function trade(price, clientOrderId) {
    await place(other, symbol, 'sell', 2, price);
    return place(trader, symbol, 'buy', 2, price, { clientOrderId });
  }
  const first = await trade(10.01, 'first');
  await meridian('delist AGAIN-USD');
  await letVenueTimePass(trader, 2_500); // A tick frees the symbol, and the first time may be 2 s old.
  await listSpot('AGAIN', '0.001', trader, other);
  const second = await trade(10.005, 'second');
  assert.deepEqual(ids(await patiently(() => trader.fetchClosedOrders(symbol))), [first, second].sort());
  for (const list of ['fetchMyTrades', 'fetchTrades']) {
    assert.deepEqual((await patiently(() => trader[list](symbol))).map(({ price }) => price), [10.01, 10.005]);
  }
  for (const list of ['OrderRealtime', 'OrderHistory', 'ExecutionList']) {
    assert.equal((await rows(trader, list, { symbol: 'AGAIN-USD', orderLinkId: 'first' }))[0]?.orderId, first);
  }
  const months = await patiently(() => trader.fetchOHLCV(symbol, '1M'));
  const [open, high, close] = [months[0][1], months[0][2], months.at(-1)[4]];
  assert.deepEqual([open, high, close, months.reduce((sum, month) => sum + month[5], 0)], [10.01, 10.01, 10.005, 4]);
}

/** Returns once the stream of orders has begun, and with it all that were asked for earlier. */
async function watchOrders(trader) {
  trader.watchOrders().catch(() => {});
  await eventually(async () => {
    await place(trader, 'ETH/USD', 'buy', 0.01, 2_900, { timeInForce: 'IOC' });
    assert.ok(trader.orders.length > 0);
  });
}

async function anOrderHasOneValue() {
  const trader = await newTrader(204);
  await watchOrders(trader);
  for (const [side, opposite, paid] of [['buy', 'sell', '53.705472'], ['sell', 'buy', '53.705471']]) {
    await place(other, SPOT, opposite, 0.00089509, 60_000.08);
    const orderId = await place(trader, SPOT, side, 0.00089509, 60_000.08, { clientOrderId: side });
    const views = [...(await rows(trader, 'OrderRealtime', { orderLinkId: side })), ...(await rows(trader, 'OrderHistory', { orderId }))];
    views.push(await eventually(() => trader.orders.find((order) => order.id === orderId && order.status === 'closed').info));
    assert.deepEqual(views.map((view) => [view.cumExecValue, view.avgPrice]), Array(3).fill([paid, views[0].avgPrice]));
    assert.equal((await rows(trader, 'ExecutionList', { orderId }))[0].execValue, paid);
  }
}

async function anEndedStopIsTheSameByEitherName() {
  const trader = await newTrader(205);
  const orderId = await place(trader, SPOT, 'buy', 0.01, 62_000, { triggerPrice: 62_000, clientOrderId: 'stop' });
  await patiently(() => trader.cancelAllOrders(SPOT, { trigger: true }));
  const byId = await rows(trader, 'OrderRealtime', { orderId });
  assert.equal(Number(byId[0].triggerPrice), 62_000);
  await eventually(async () => assert.deepEqual(await rows(trader, 'OrderRealtime', { orderLinkId: 'stop' }), byId));
}

async function aReleasedStopEndsInEachListThatHasShownIt() {
  const trader = await newTrader(220);
  const symbol = await newSpot('FREED', 200, trader, other);
  const stop = await place(trader, symbol, 'buy', 2, 9.9, { triggerPrice: 10.1 });
  const listsWithIt = async (list) => {
    const has = async (orderFilter) => (await rows(trader, list, { orderFilter })).some(({ orderId }) => orderId === stop);
    return { Order: await has('Order'), StopOrder: await has('StopOrder') };
  };
  assert.deepEqual(await listsWithIt('OrderRealtime'), { Order: false, StopOrder: true });
  await place(other, symbol, 'sell', 1, 10.1);
  await place(trader, symbol, 'buy', 1, 10.1);
  await eventually(async () => assert.deepEqual(await listsWithIt('OrderRealtime'), { Order: true, StopOrder: false }));
  await patiently(() => trader.cancelAllOrders(symbol));
  assert.deepEqual(await listsWithIt('OrderHistory'), { Order: true, StopOrder: true });
}

async function anotherProtocolsTagMayBeginWithATilde() {
  const trader = await ready(await createKey(12, 'trade'), url);
  await meridian('order buy 0.01 BTC-USD 59000 --session 12 --tag ~grid');
  const unnamed = await place(trader, SPOT, 'buy', 0.01, 59_000, { clientOrderId: undefined });
  const open = await rows(trader, 'OrderRealtime');
  assert.equal(open.find(({ orderId }) => orderId === unnamed).orderLinkId, '');
  assert.equal(open.filter(({ orderLinkId }) => orderLinkId === '~grid').length, 1);
  assert.equal((await rows(trader, 'OrderRealtime', { orderLinkId: '~grid' })).length, 1);
}

/** ccxt does not escape its queries. */
async function aLinkIdFindsItsOwnOrderOrIsRefused() {
  const trader = await newTrader(207);
  const find = async (orderLinkId) => (await rows(trader, 'OrderRealtime', { orderLinkId })).map((order) => order.orderLinkId);
  for (const clientOrderId of ['grid', 'grid;1', 'grid+', 'grid=1']) {
    await place(trader, SPOT, 'buy', 0.01, 59_000, { clientOrderId });
    assert.deepEqual(await find(clientOrderId), [clientOrderId]);
    assert.deepEqual(await find(encodeURIComponent(clientOrderId)), [clientOrderId]);
  }
  for (const name of ['grid&1', 'grid&']) await assert.rejects(find(name), /10001.*%26/);
}

async function aReversedPositionHasOneSide() {
  const trader = await newTrader(206);
  await patiently(() => trader.watchPositions()); // The first call only fetches them.
  trader.watchPositions().catch(() => {});
  await watchOrders(trader);
  const held = () => [...trader.positions].filter(({ contracts }) => contracts).map(({ side, contracts }) => [side, contracts]);
  for (const [side, amount, price, position] of [['buy', 0.1, 60_100, ['long', 0.1]], ['sell', 0.3, 59_900, ['short', 0.2]], ['buy', 0.3, 60_100, ['long', 0.1]]]) {
    await place(trader, PERPETUAL, side, amount, price);
    await eventually(() => assert.ok(held().some(([heldSide]) => heldSide === position[0])));
    assert.deepEqual(held(), [position]);
  }
}

async function fundingRatesGoOnFromTheTimeAskedFor() {
  await meridian('list-instrument QUICK-PERP --price 100 --tick 0.01 --lot 0.1 --funding-interval-s 1');
  const times = async (since, limit) => (await patiently(() => other.fetchFundingRateHistory('QUICK/USD:USD', since, limit))).map((rate) => rate.timestamp);
  await eventually(async () => {
    await other.loadMarkets(true);
    assert.ok((await times()).length > 2);
  });
  const all = await times();
  assert.deepEqual(await times(all[0], 2), all.slice(0, 2));
}

await play(
  aFillThatAReadHasShownIsInTheHistory,
  pagingFindsEveryOrderSinceATime,
  aSymbolThatIsListedAgainKeepsItsPast,
  anOrderHasOneValue,
  anEndedStopIsTheSameByEitherName,
  aReleasedStopEndsInEachListThatHasShownIt,
  anotherProtocolsTagMayBeginWithATilde,
  aLinkIdFindsItsOwnOrderOrIsRefused,
  aReversedPositionHasOneSide,
  fundingRatesGoOnFromTheTimeAskedFor,
);
