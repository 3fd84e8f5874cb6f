// Where Bybit's API says what happens, a program that relies on it is not surprised.
import assert from 'node:assert/strict';
import { admittedSocket, authArgs, listen, newSpot, newTrader, place, play } from './scenes.js';
import { eventually, meridian, patiently } from './venue.js';

const [SPOT, PERPETUAL] = ['BTC/USD', 'BTC/USD:USD'];
const ids = (list) => list.map(({ id }) => id);
const trader = await newTrader(651);

async function listenToAccount(client, ...topics) {
  const stream = await listen('private');
  await stream.ask('auth', ...authArgs(client, Date.now() + 59_000));
  assert.ok((await stream.ask('subscribe', ...topics)).success);
  return stream;
}

async function cancelAllOnSpotKeepsStops() {
  const stop = await place(trader, SPOT, 'sell', 0.01, 57_000, { triggerPrice: 58_000, orderFilter: 'tpslOrder' });
  const plain = await place(trader, SPOT, 'buy', 0.01, 59_000);
  assert.deepEqual(ids(await patiently(() => trader.cancelAllOrders(SPOT))), [plain]);
  assert.deepEqual(ids(await patiently(() => trader.fetchOpenOrders(SPOT))), [stop]);
  await patiently(() => trader.cancelAllOrders(SPOT, { orderFilter: 'All' }));
  assert.deepEqual(await patiently(() => trader.fetchOpenOrders(SPOT)), []);
}

/** The server has yet to hear of the book. */
async function evenOnABookThatHasJustBeenListed() {
  const key = JSON.parse(await meridian('api-key create 12 --trade --json'));
  const client = Object.assign(await newTrader(652), { apiKey: key.key, secret: key.secret });
  for (const symbol of ['NEW-A', 'NEW-B']) {
    await meridian(`list-asset ${symbol} 6`);
    await meridian(`list-instrument ${symbol} --base ${symbol} --price 10 --tick 0.01 --lot 1`);
    await meridian(`order buy 1 ${symbol} 10 --session 12`);
    await patiently(() => client.privatePostV5OrderCancelAll({ category: 'spot', orderFilter: 'StopOrder' }));
    assert.equal((await eventually(() => client.privateGetV5OrderRealtime({ category: 'spot', symbol }))).result.list.length, 1);
  }
}

async function aDelistedBookHidesNoLiveOne() {
  const symbol = await newSpot('TWICE', 651, trader);
  await meridian('list-instrument TWICEUSD --base TWICE --price 10 --tick 0.01 --lot 1');
  await meridian('delist TWICEUSD');
  const named = { category: 'spot', symbol: 'TWICEUSD' };
  await eventually(async () => assert.equal((await trader.publicGetV5MarketInstrumentsInfo(named)).result.list[0].status, 'Closed'));
  assert.equal((await patiently(() => trader.loadMarkets(true)))[symbol].id, 'TWICE-USD');
}

async function aPerpetualMayBeNamedAfterItsPair() {
  await meridian('list-instrument AVAXUSD-PERP --price 100 --tick 0.01 --lot 0.1');
  await meridian('list-instrument TUSD-PERP --price 1 --tick 0.0001 --lot 1');
  await eventually(async () => assert.ok((await trader.loadMarkets(true))['TUSD/USD:USD']));
  assert.equal(trader.markets['AVAX/USD:USD']?.id, 'AVAXUSD-PERP');
  assert.equal((await eventually(() => trader.publicGetV5MarketOrderbook({ category: 'linear', symbol: 'AVAXUSD' }))).result.s, 'AVAXUSD-PERP');
}

/** Connections beyond an address's first few are dealt to the server's threads in turn, so one of these shares the first's. */
async function itsSubscribersDoNotDisplaceThoseOfTheSpotBook() {
  await meridian('list-asset TWIN 6');
  await meridian('list-instrument TWINUSD --base TWIN --price 10 --tick 0.01 --lot 1');
  await meridian('list-instrument TWINUSD-PERP --price 10 --tick 0.01 --lot 1');
  await eventually(async () => assert.ok((await trader.loadMarkets(true))['TWIN/USD:USD']));
  const topic = 'orderbook.1.TWINUSD';
  const streams = [];
  for (const category of ['spot', ...Array(32).fill('linear')]) {
    streams.push(await listen(`public/${category}`));
    await eventually(async () => assert.ok((await streams.at(-1).ask('subscribe', topic)).success));
  }
  await place(trader, 'TWIN/USD', 'buy', 3, 10);
  await eventually(() => assert.deepEqual(streams[0].of(topic).at(-1).data.b, [['10.00', '3']]));
  assert.deepEqual(streams[1].of(topic).at(-1).data.b, []);
  streams.forEach(({ close }) => close());
}

async function aPositionIsNeverFirstShownAsFlat() {
  const holder = await newTrader(653);
  await place(holder, PERPETUAL, 'buy', 0.01, 60_100);
  const stream = await listenToAccount(holder, 'position');
  const shown = () => stream.of('position').flatMap(({ data }) => data);
  await place(holder, PERPETUAL, 'sell', 0.01, 59_900);
  await eventually(() => assert.equal(shown().at(-1).side, ''));
  assert.deepEqual(shown().map(({ side, size }) => [side, Number(size)]), [['Buy', 0.01], ['', 0]]);

  await place(holder, PERPETUAL, 'buy', 0.01, 60_100);
  await eventually(() => assert.equal(shown().at(-1).side, 'Buy'));
  assert.equal(shown().at(-1).entryPrice, (await patiently(() => holder.fetchPosition(PERPETUAL))).info.avgPrice);
}

async function aTopicMayNameItsCategory() {
  const stream = await listenToAccount(trader, 'order.linear');
  await place(trader, SPOT, 'buy', 0.01, 59_000, { timeInForce: 'IOC' });
  const id = await place(trader, PERPETUAL, 'buy', 0.01, 59_000, { smpType: 'None' });
  await eventually(() => assert.deepEqual(stream.of('order.linear').flatMap(({ data }) => data.map(({ orderId }) => orderId)), [id]));
  assert.deepEqual(ids(await patiently(() => trader.fetchOpenOrders(PERPETUAL, undefined, undefined, { openOnly: 0 }))), [id]);
}

async function aStopThatWouldTriggerHasTheCodeOfItsDirection() {
  await assert.rejects(place(trader, PERPETUAL, 'buy', 0.01, 59_000, { triggerPrice: 59_000, triggerDirection: 'ascending' }), /110092/);
  await assert.rejects(place(trader, PERPETUAL, 'sell', 0.01, 61_000, { triggerPrice: 61_000, triggerDirection: 'descending' }), /110093/);
  await assert.rejects(place(trader, PERPETUAL, 'buy', 0.01, 59_000, { closeOnTrigger: true }), /110017/);
}

async function aWrongTopicIsNamedAndSpoilsNoOther() {
  const [depth, best] = ['orderbook.50.ETH-USD', 'orderbook.1.ETH-USD'];
  const stream = await listen('public/spot');
  assert.match((await stream.ask('subscribe', depth, 'kline.2.ETH-USD', best)).ret_msg, /^kline\.2\.ETH-USD: /);
  await stream.ask('subscribe', depth);
  await eventually(() => assert.deepEqual(stream.of(depth).map(({ type, cts }) => [type, cts > 0]), Array(2).fill(['snapshot', true])));
  await eventually(() => assert.ok(stream.of(best).length > 1)); // Nothing has changed.
}

/** The server cancels 500 of these bids singly. One record then cancels all the others, in thousands of messages of the feed. */
async function noBookIsShownInTheMiddleOfARecord() {
  await newSpot('SWEPT', 651, trader);
  const [ask, stream, topic] = [await admittedSocket(trader), await listen('public/spot'), 'orderbook.1.SWEPT-USD'];
  const book = { category: 'spot', symbol: 'SWEPT-USD' };
  await eventually(async () => assert.ok((await stream.ask('subscribe', topic)).success));
  const sizes = () => stream.of(topic).map(({ data }) => Number(data.b[0]?.[1] ?? 0));
  for (let round = 0; round < 4; round++) {
    const earlier = sizes().length;
    for (let sent = 0; sent < 5_000; sent += 500) {
      await Promise.all(Array.from({ length: 500 }, () => ask('order.create', { ...book, side: 'Buy', orderType: 'Limit', qty: 1, price: 10 })));
    }
    await eventually(() => assert.ok(sizes().at(-1) > 0));
    await patiently(() => trader.privatePostV5OrderCancelAll({ ...book, orderFilter: 'All' }));
    await eventually(() => assert.equal(sizes().at(-1), 0));
    const shown = sizes().slice(earlier);
    const most = Math.max(...shown);
    assert.deepEqual(shown.slice(shown.indexOf(most)).filter((size) => size > 0 && size < most - 500), []);
  }
}

async function aKeyCanBeCreatedOnceTheHighestSessionIsTaken() {
  await meridian('api-key create 651 --new-session 999999');
  assert.ok(JSON.parse(await meridian('api-key create 651 --json')).session > 10_000);
}

await play(
  cancelAllOnSpotKeepsStops,
  evenOnABookThatHasJustBeenListed,
  aDelistedBookHidesNoLiveOne,
  aPerpetualMayBeNamedAfterItsPair,
  itsSubscribersDoNotDisplaceThoseOfTheSpotBook,
  aPositionIsNeverFirstShownAsFlat,
  aTopicMayNameItsCategory,
  aStopThatWouldTriggerHasTheCodeOfItsDirection,
  aWrongTopicIsNamedAndSpoilsNoOther,
  noBookIsShownInTheMiddleOfARecord,
  aKeyCanBeCreatedOnceTheHighestSessionIsTaken,
);
