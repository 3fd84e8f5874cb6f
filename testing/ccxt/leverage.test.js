// Leverage, isolation and the stops of orders and positions, as the released ccxt asks for them.
import assert from 'node:assert/strict';
import { newTrader, place, play } from './scenes.js';
import { eventually, meridian, patiently } from './venue.js';

let books = 0;

/** A perpetual at 100 that nobody else trades on, and whose mark the test sets. @param {...object} clients */
async function newPerpetual(...clients) {
  const coin = `LEV${'ABCDEFG'[books++]}`;
  await meridian(`list-instrument ${coin}-PERP --price 100 --tick 0.01 --lot 1 --index-timeout-ms 60000`);
  const symbol = `${coin}/USD:USD`;
  for (const client of clients) await eventually(async () => assert.ok((await client.loadMarkets(true))[symbol]));
  const mark = (price) => meridian(`mark ${coin}-PERP ${price}`);
  await mark(100);
  return { symbol, mark };
}

const position = (client, symbol) => patiently(() => client.fetchPosition(symbol));
const stops = async (client, symbol) =>
  (await patiently(() => client.fetchOpenOrders(symbol))).map(({ info }) => `${info.stopOrderType} ${info.triggerPrice ?? info.trailingStop}`).sort();

async function anIsolatedPositionLosesOnlyItsMarginThroughAFailover() {
  const [alice, bob] = [await newTrader(161), await newTrader(162)];
  const { symbol, mark } = await newPerpetual(alice, bob);
  await patiently(() => alice.setPositionMode(false));
  await assert.rejects(patiently(() => alice.setPositionMode(true)), /mode must be 0/);
  await patiently(() => alice.setMarginMode('isolated', symbol));
  await assert.rejects(patiently(() => alice.setLeverage(10.5, symbol)), /110013.*10\.00/);
  await patiently(() => alice.setLeverage(8, symbol));
  await place(bob, symbol, 'sell', 100, 100);
  await place(alice, symbol, 'buy', 100, 100);

  const held = await position(alice, symbol);
  assert.deepEqual([held.leverage, held.info.tradeMode, Number(held.info.positionBalance)], [8, 1, 1250]);
  assert.ok(Math.abs(held.liquidationPrice - 87.5 / 0.95) < 0.02, held.liquidationPrice);
  assert.equal((await patiently(() => alice.fetchMarginMode(symbol))).marginMode, 'isolated');
  await assert.rejects(patiently(() => alice.setMarginMode('cross', symbol)), /110024/);
  const { free } = (await patiently(() => alice.fetchBalance())).USD;

  await meridian('kill leader');
  await eventually(() => position(alice, symbol));
  await meridian(`halt ${alice.market(symbol).id}`); // So that the fall is one gap, beyond the price of bankruptcy.
  for (let price = 98; price >= 84; price -= 2) await mark(price);
  await meridian(`resume ${alice.market(symbol).id}`);

  await eventually(async () => assert.equal((await position(alice, symbol)).contracts, 0));
  assert.equal((await patiently(() => alice.fetchBalance())).USD.total, free);
}

async function anOrdersStopsAreArmedByItsFillAndEndWithItsPosition() {
  const [alice, bob] = [await newTrader(163), await newTrader(164)];
  const { symbol, mark } = await newPerpetual(alice, bob);
  const bracket = { takeProfit: { triggerPrice: 101 }, stopLoss: { triggerPrice: 97 }, tpTriggerBy: 'MarkPrice' };
  await assert.rejects(place(alice, symbol, 'buy', 10, 96, bracket), /WouldTrigger/);
  await assert.rejects(place(alice, symbol, 'buy', 10, 99, { ...bracket, stopLoss: { triggerPrice: 1e9 } }), /stopLoss: InvalidTriggerPrice/);
  assert.deepEqual(await stops(alice, symbol), []);
  await place(alice, symbol, 'buy', 10, 99, bracket);
  await mark(102);
  await mark(100);
  assert.deepEqual(await stops(alice, symbol), ['StopLoss 97.00', 'TakeProfit 101.00', 'undefined undefined']);

  await place(bob, symbol, 'sell', 10, 99);
  await place(bob, symbol, 'buy', 10, 100.5);
  await mark(101);

  await eventually(async () => assert.equal((await position(alice, symbol)).contracts, 0));
  assert.deepEqual(await stops(alice, symbol), []);
}

async function aPositionsStopsAreReplacedAndOneTrails() {
  const [alice, bob] = [await newTrader(165), await newTrader(166)];
  const { symbol, mark } = await newPerpetual(alice, bob);
  const set = (params) => patiently(() => alice.createOrder(symbol, 'market', 'sell', 0, undefined, { tradingStopEndpoint: true, ...params }));
  await assert.rejects(set({ stopLossPrice: 95 }), /no position/);
  await place(bob, symbol, 'sell', 10, 100);
  await place(alice, symbol, 'buy', 10, 100);
  await set({ stopLossPrice: 95, takeProfitPrice: 110 });
  await set({ stopLossPrice: 96 });
  await assert.rejects(set({ stopLossPrice: 101, takeProfitPrice: 120 }), /stopLoss: WouldTrigger/);
  await patiently(() => alice.createOrder(symbol, 'market', 'sell', 10, undefined, { trailingAmount: 1.5 }));
  assert.deepEqual(await stops(alice, symbol), ['StopLoss 96.00', 'TakeProfit 110.00', 'TrailingStop 1.50']);

  await mark(102);
  await mark(104);
  await place(bob, symbol, 'buy', 10, 102);
  await mark(102.51);
  assert.equal((await position(alice, symbol)).contracts, 10);
  await mark(102.5);

  await eventually(async () => assert.equal((await position(alice, symbol)).contracts, 0));
  assert.deepEqual(await stops(alice, symbol), []);
  assert.ok((await patiently(() => alice.fetchClosedOrders(symbol))).some(({ info }) => info.stopOrderType === 'TrailingStop'));
}

async function aTakeProfitAndAStopLossForOnePartCloseItOnce() {
  const [alice, bob] = [await newTrader(167), await newTrader(168)];
  const { symbol, mark } = await newPerpetual(alice, bob);
  const part = { takeProfit: { triggerPrice: 101 }, stopLoss: { triggerPrice: 97 }, tpTriggerBy: 'MarkPrice', tpslMode: 'Partial' };
  await place(bob, symbol, 'sell', 10, 100);
  await place(alice, symbol, 'buy', 7, 100);
  await place(alice, symbol, 'buy', 3, 100, part);
  await place(bob, symbol, 'buy', 10, 100.5);

  await mark(101);

  await eventually(async () => assert.equal((await position(alice, symbol)).contracts, 7));
  assert.deepEqual(await stops(alice, symbol), []);
}

async function bothSidesSeeATakeover() {
  const [alice, bob, firm] = [await newTrader(169), await newTrader(170), await newTrader(171)];
  const { symbol, mark } = await newPerpetual(alice, bob, firm);
  await meridian('set-backstop 171 50000');
  await meridian('open-account 172');
  await meridian('open-session 172 --account 172');
  await meridian('set-fund-cap 172 1000');
  assert.match(await meridian('backstop'), /account 172: the fund's, with a cap of 1000/);
  await patiently(() => alice.setMarginMode('isolated', symbol));
  await place(bob, symbol, 'sell', 100, 100);
  await place(alice, symbol, 'buy', 100, 100);

  for (const price of [98, 96, 94]) await mark(price);

  const takeovers = async (client) =>
    (await client.fetchMyTrades(symbol)).filter(({ info }) => info.execType === 'BustTrade').map(({ side, price }) => `${side} ${price}`);
  await eventually(async () => assert.deepEqual([await takeovers(alice), await takeovers(firm)], [['sell 93.06'], ['buy 93.06']]));
  assert.equal((await position(bob, symbol)).contracts, 100);
  await meridian('set-backstop 171 0');
  await meridian('set-fund-cap 172 0');
}

await play(bothSidesSeeATakeover, anOrdersStopsAreArmedByItsFillAndEndWithItsPosition, aTakeProfitAndAStopLossForOnePartCloseItOnce, aPositionsStopsAreReplacedAndOneTrails, anIsolatedPositionLosesOnlyItsMarginThroughAFailover);
