// A request is carried out as it was given, or refused, and its answer is its own.
import assert from 'node:assert/strict';
import ccxt from 'ccxt';
import { admittedSocket, authArgs, letVenueTimePass, listen, newSpot, newTrader, place, play } from './scenes.js';
import { createKey, eventually, meridian, patiently, ready, startWebServer, url } from './venue.js';

const [SPOT, PERPETUAL] = ['BTC/USD', 'BTC/USD:USD'];
const ids = (list) => list.map(({ id }) => id);

/** @param {[string, () => Promise<unknown>][]} cases each with the parameter that its refusal must name */
async function assertRefused(cases) {
  const outcomes = [];
  for (const [name, request] of cases) {
    const judge = (failure) => (failure instanceof ccxt.BadRequest && failure.message.includes(name) ? 'refused' : `${name}: ${failure}`);
    outcomes.push(await patiently(request).then(() => `${name} was ignored`, judge));
  }
  assert.deepEqual(outcomes.filter((outcome) => outcome !== 'refused'), []);
}

async function noFieldOfAnOrderIsIgnored() {
  const trader = await newTrader(101);
  const bid = (symbol, type, params) => () => trader.createOrder(symbol, type, 'buy', 0.01, type === 'limit' ? 59_000 : undefined, params);
  const stop = await place(trader, PERPETUAL, 'buy', 0.01, 62_000, { triggerPrice: 62_000, triggerDirection: 'ascending' });
  const edit = (params) => () => trader.editOrder(stop, PERPETUAL, 'limit', 'buy', undefined, undefined, params);
  await assertRefused([
    ['marketUnit', bid(PERPETUAL, 'market', { marketUnit: 'quoteCoin' })],
    ['marketUnit', bid(SPOT, 'limit', { marketUnit: 'quoteCoin' })],
    ['price', bid(PERPETUAL, 'market', { price: 59_000 })],
    ['triggerBy', bid(PERPETUAL, 'limit', { triggerBy: 'MarkPrice' })],
    ['orderFilter', bid(SPOT, 'limit', { triggerPrice: 62_000, orderFilter: 'OcoOrder' })],
    ['triggerBy', edit({ triggerPrice: 62_100, triggerBy: 'MarkPrice' })],
    ['triggerDirection', edit({ triggerPrice: 62_100, triggerDirection: 'descending' })],
    ['takeProfitPrice', edit({ stopLossPrice: 62_100, takeProfitPrice: 58_000 })],
    ['settleCoin', () => trader.cancelAllOrders(undefined, { settleCoin: 'USDC' })],
  ]);
  await patiently(edit({ stopLossPrice: 62_200, trigger: true }));
  assert.deepEqual((await patiently(() => trader.fetchOpenOrders())).map((order) => [order.id, order.triggerPrice]), [[stop, 62_200]]);
  assert.deepEqual(await patiently(() => trader.fetchPositions()), []);
}

async function anAmendmentMayRepeatAStopsTerms() {
  const trader = await newTrader(111);
  const terms = { triggerDirection: 'ascending', triggerBy: 'MarkPrice' };
  const stop = await place(trader, PERPETUAL, 'buy', 0.01, 62_000, { triggerPrice: 62_000, ...terms });
  await patiently(() => trader.editOrder(stop, PERPETUAL, 'limit', 'buy', undefined, undefined, { triggerPrice: 62_100, ...terms }));
  await patiently(() => trader.editOrder(stop, PERPETUAL, 'limit', 'buy', 0.02, undefined, { ...terms, triggerDirection: 1 }));
  const shown = async () => (await patiently(() => trader.fetchOpenOrders())).map((order) => [order.triggerPrice, order.amount]);
  assert.deepEqual(await shown(), [[62_100, 0.02]]);

  // The first of these waits for a query, and the second must not overtake it.
  const ask = await admittedSocket(trader);
  const amend = (fields) => ask('order.amend', { category: 'linear', symbol: 'BTC-PERP', orderId: stop, ...fields });
  await eventually(async () => {
    const answers = await Promise.all([amend({ triggerPrice: '62200', triggerBy: 'MarkPrice' }), amend({ triggerPrice: '62300' })]);
    assert.deepEqual(answers.map((answer) => answer.retCode), [0, 0]);
  });
  assert.deepEqual(await shown(), [[62_300, 0.02]]);
}

/** ccxt cannot state its direction. */
async function aSpotStopGoesByThePriceThatTriggersIt() {
  const [seller, buyer] = [await newTrader(112), await newTrader(113)];
  const symbol = await newSpot('DIR', 112, seller, buyer);
  await place(seller, symbol, 'sell', 10, 10);
  await place(buyer, symbol, 'buy', 10, 10);
  await meridian('set-index DIR-USD 10.20');
  // A new server has seen no trade.
  const server = await startWebServer();
  const latecomer = await ready(await createKey(112, 'trade'), server.url);
  await place(seller, symbol, 'sell', 10, 10.1, { triggerPrice: 10.1, triggerBy: 'MarkPrice' });
  await place(latecomer, symbol, 'sell', 10, 10.1, { triggerPrice: 10.1 });
  const stops = await patiently(() => latecomer.fetchOpenOrders(symbol));
  assert.deepEqual(Object.fromEntries(stops.map(({ info }) => [info.triggerBy, Number(info.triggerDirection)])), { MarkPrice: 2, LastPrice: 1 });
  server.kill();
}

async function noParameterOfAReadIsIgnored() {
  const trader = await newTrader(102);
  await place(trader, PERPETUAL, 'buy', 0.01, 60_100);
  const all = [undefined, undefined, undefined];
  await assertRefused([
    ['execType', () => trader.fetchMyLiquidations(PERPETUAL)],
    ['type', () => trader.fetchLedger(...all, { type: 'TRADE' })],
    ['until', () => trader.fetchLedger(...all, { until: 1 })],
    ['openOnly', () => trader.fetchOpenOrders(...all, { openOnly: 1 })],
    ['settleCoin', () => trader.fetchPositions(undefined, { settleCoin: 'USDC' })],
    ['accountType', () => trader.privateGetV5AccountWalletBalance({ accountType: 'FUND' })],
    ['price', () => trader.fetchMarkOHLCV(SPOT)],
    ['until', () => trader.fetchTrades(SPOT, undefined, undefined, { until: 1 })],
  ]);
  assert.match((await (await fetch(`${url}/v5/market/tickers?category=spot&symbol=BTC-USD&symbol=ETH-USD`)).json()).retMsg, /symbol.*twice/);
  assert.deepEqual(Object.keys(await patiently(() => trader.fetchTickers(undefined, { baseCoin: 'BTC' }))), [PERPETUAL]);
  assert.equal((await patiently(() => trader.fetchMyTrades(PERPETUAL))).length, 1);
}

/** One record cancels 10,000 orders, and each tick 10,000 more. */
async function nothingTradesAfterCancelAll() {
  const [maker, seller] = [await newTrader(103), await newTrader(104)];
  const symbol = await newSpot('MANY', 104, maker, seller);
  assert.equal((await fillAndCancelAll(maker, seller, symbol, { orderFilter: 'All' })).listIsComplete, false);
  await fillAndCancelAll(maker, seller, symbol, {});
}

async function fillAndCancelAll(maker, seller, symbol, filter) {
  const [bids, sales] = [await admittedSocket(maker), await admittedSocket(seller)];
  const order = { category: 'spot', symbol: 'MANY-USD', orderType: 'Limit', qty: 1, price: 10 };
  for (let resting = 0; resting < 31_000; await sales('ping')) {
    const answers = await Promise.all(Array.from({ length: 500 }, () => bids('order.create', { ...order, side: 'Buy' })));
    assert.deepEqual(answers.filter(({ retCode }) => ![0, 10006, 170007].includes(retCode)), []);
    resting += answers.filter(({ retCode }) => retCode === 0).length;
  }
  const { result } = await patiently(() => maker.privatePostV5OrderCancelAll({ category: 'spot', symbol: 'MANY-USD', ...filter }));
  await eventually(async () => assert.equal((await sales('order.create', { ...order, side: 'Sell', timeInForce: 'IOC' })).retCode, 0));
  assert.deepEqual(ids(await patiently(() => seller.fetchMyTrades(symbol))), []);
  return result;
}

async function cancelAllReachesAHaltedBook() {
  const [trader, bystander] = [await newTrader(105), await newTrader(106)];
  const symbol = await newSpot('HALT', 105, trader);
  await place(trader, symbol, 'buy', 1, 10);
  for (const client of [trader, bystander]) await place(client, SPOT, 'buy', 0.01, 59_000);
  await meridian('halt HALT-USD');
  const cancelAll = (client) => patiently(() => client.cancelAllOrders(undefined, { type: 'spot' }));
  const open = async (client) => ids(await patiently(() => client.fetchOpenOrders(undefined, undefined, undefined, { type: 'spot' })));
  await cancelAll(trader);
  await cancelAll(bystander);
  assert.deepEqual([await open(trader), await open(bystander)], [[], []]);
}

async function cancelAllOverTheRateDoesNotTakeAHaltedBookForEmpty() {
  await newTrader(108);
  const trader = await ready(JSON.parse(await meridian('api-key create 108 --trade --orders-per-second 1 --burst 1 --json')), url);
  const symbol = await newSpot('RATE', 108, trader);
  await place(trader, symbol, 'buy', 1, 10);
  await meridian('halt RATE-USD');
  await patiently(() => trader.cancelAllOrders(symbol));
  assert.deepEqual(await patiently(() => trader.fetchOpenOrders(symbol)), []);
}

/** The server asks for the listings once a second. */
async function cancelAllReachesABookThatHasJustBeenListed() {
  const trader = await ready(await createKey(12, 'trade'), url);
  for (const symbol of ['FRESH-A', 'FRESH-B', 'FRESH-C', 'FRESH-D']) {
    await meridian(`list-asset ${symbol} 6`);
    await meridian(`list-instrument ${symbol} --base ${symbol} --price 10 --tick 0.01 --lot 1`);
    await meridian(`order buy 1 ${symbol} 10 --session 12`);
    await patiently(() => trader.privatePostV5OrderCancelAll({ category: 'spot' }));
    assert.deepEqual((await eventually(() => trader.privateGetV5OrderRealtime({ category: 'spot', symbol }))).result.list, []);
  }
}

async function evenUnderASymbolThatItKnowsAsDelisted() {
  const trader = await ready(await createKey(12, 'trade'), url);
  const names = { category: 'spot', symbol: 'ANEW' };
  const list = () => meridian('list-instrument ANEW --base ANEW --price 10 --tick 0.01 --lot 1');
  const isShownAs = (status) => eventually(async () => assert.equal((await trader.publicGetV5MarketInstrumentsInfo(names)).result.list[0].status, status));
  await meridian('list-asset ANEW 6');
  await list();
  for (let round = 0; round < 4; round++) {
    await meridian('delist ANEW');
    await letVenueTimePass(trader, 2_500); // A tick frees the symbol.
    await isShownAs('Closed');
    await list();
    await meridian('order buy 1 ANEW 10 --session 12');
    await patiently(() => trader.privatePostV5OrderCancelAll(names));
    await isShownAs('Trading');
    assert.deepEqual((await patiently(() => trader.privateGetV5OrderRealtime(names))).result.list, []);
  }
}

/** These orders have neither a tag nor a signature, so only the servers' bookkeeping keeps each from being made twice. */
async function serversThatTakeTurnsGiveEachOrderItsOwnOutcome() {
  const trader = await newTrader(107);
  const second = await startWebServer();
  const sockets = [await admittedSocket(trader), await admittedSocket(trader, second.url)];
  const answers = new Map();
  const accepted = [0, 0];
  let sent = 0;
  async function send(server) {
    while (accepted[server] < 400) {
      const cents = 5_900_000 + sent++;
      const answer = await sockets[server]('order.create', { category: 'spot', symbol: 'BTC-USD', side: 'Buy', orderType: 'Limit', qty: 0.001, price: (cents / 100).toFixed(2) });
      assert.ok([0, 10006, 170007].includes(answer.retCode), JSON.stringify(answer));
      answers.set(cents, answer);
      accepted[server] += answer.retCode === 0;
    }
  }
  await Promise.all(Array.from({ length: 8 }, (_, sender) => send(sender % 2)));
  second.kill();
  await place(trader, PERPETUAL, 'buy', 0.01, 59_000); // The list must reflect all that came before this.
  const open = await patiently(() => trader.fetchOpenOrders(SPOT, 1, undefined, { paginate: true, maxEntriesPerRequest: 1000 }));
  for (const [cents, { retCode, data }] of answers) {
    const made = ids(open.filter((order) => Math.round(order.price * 100) === cents));
    if (retCode === 170007) assert.ok(made.length <= 1);
    else assert.deepEqual(made, retCode === 0 ? [data.orderId] : []);
  }
}

async function requestsForOnePositionsStopsThatOverlapLeaveOneOfEachKind() {
  const holder = await newTrader(291);
  const book = { category: 'linear', symbol: holder.market(PERPETUAL).id };
  const keys = [holder, holder, await ready(JSON.parse(await meridian('api-key create 291 --trade --orders-per-second 0 --json')), url)];
  await place(holder, PERPETUAL, 'buy', 0.01, 60_100);
  for (let round = 0; round < 10; round++) {
    const set = (key, index) => key.privatePostV5PositionTradingStop({ ...book, stopLoss: `${50_000 + 10 * round + index}`, takeProfit: `${70_000 + 10 * round + index}` });
    await Promise.all(keys.map((key, index) => patiently(() => set(key, index))));
    await eventually(async () => {
      const { list } = (await holder.privateGetV5OrderRealtime(book)).result;
      assert.deepEqual(list.map(({ stopOrderType }) => stopOrderType).sort(), ['StopLoss', 'TakeProfit']);
    });
  }
}

async function aResentStopForAPartIsNotAddedAgain() {
  const holder = await newTrader(292);
  await place(holder, PERPETUAL, 'buy', 0.05, 60_100);
  const protect = (amount) => patiently(() => holder.createOrder(PERPETUAL, 'market', 'sell', amount, undefined, { stopLossPrice: 50_000, takeProfitPrice: 70_000 }));
  const isCopy = (failure) => assert.match(failure.message, /110072/);
  await protect(0.01).catch(isCopy);
  await assert.rejects(protect(0.01), /110072/);
  await protect(0.02).catch(isCopy);
  assert.deepEqual((await patiently(() => holder.fetchOpenOrders(PERPETUAL))).map(({ amount }) => amount).sort(), [0.01, 0.01, 0.02, 0.02]);
}

async function aRequestThatRepeatsAStopForAPartDoesTheRest() {
  const holder = await newTrader(293);
  const book = { category: 'linear', symbol: holder.market(PERPETUAL).id };
  await place(holder, PERPETUAL, 'buy', 0.05, 60_100);
  for (const more of [{ takeProfit: '70000', tpSize: '0.02' }, { trailingStop: '5000' }, { takeProfit: '0' }]) {
    await patiently(() => holder.privatePostV5PositionTradingStop({ ...book, tpslMode: 'Partial', stopLoss: '50000', slSize: '0.01', ...more })).catch((failure) => assert.match(failure.message, /110072/));
  }
  const { list } = (await patiently(() => holder.privateGetV5OrderRealtime(book))).result;
  assert.deepEqual(list.map(({ stopOrderType }) => stopOrderType.replace('Partial', '')).sort(), ['StopLoss', 'TrailingStop']);
}

async function copiesOfAStopForAPartThatOverlapLeaveOne() {
  const holder = await newTrader(294);
  const book = { category: 'linear', symbol: holder.market(PERPETUAL).id };
  await place(holder, PERPETUAL, 'buy', 0.05, 60_100);
  for (let round = 1; round <= 5; round++) {
    // The zeros set the signatures apart, as a later timestamp would.
    const set = (slSize) => holder.privatePostV5PositionTradingStop({ ...book, tpslMode: 'Partial', stopLoss: `${50_000 + round}`, slSize });
    await Promise.all(['0.01', '0.010', '0.0100'].map((size) => patiently(() => set(size)).catch((failure) => assert.match(failure.message, /110072/))));
    assert.equal((await patiently(() => holder.privateGetV5OrderRealtime(book))).result.list.length, round);
  }
  assert.deepEqual(await patiently(() => holder.fetchCanceledOrders(PERPETUAL, undefined, undefined, { trigger: true })), [], 'no second one was live for a moment');

  const again = () => patiently(() => holder.privatePostV5PositionTradingStop({ ...book, tpslMode: 'Partial', stopLoss: '50001', slSize: '0.01' }));
  for (let round = 0; round < 6; round++) {
    await patiently(() => holder.cancelAllOrders(PERPETUAL));
    await again();
    assert.equal((await patiently(() => holder.privateGetV5OrderRealtime(book))).result.list.length, 1);
  }
}

async function theStopsOfARejectedOrderAreNeverShown() {
  const trader = await newTrader(295);
  const stream = await listen('private');
  await stream.ask('auth', ...authArgs(trader, Date.now() + 59_000));
  await stream.ask('subscribe', 'order');
  const bid = (price, trigger) => trader.createOrder(PERPETUAL, 'limit', 'buy', 0.01, price, { clientOrderId: `for-${price}`, stopLoss: { triggerPrice: trigger } });

  await assert.rejects(patiently(() => bid(90_000, 50_001)), ccxt.InvalidOrder);
  const { id } = await patiently(() => bid(59_000, 50_002));
  await assert.rejects(patiently(() => bid(59_000, 50_003)), /110072/);
  await patiently(() => trader.cancelOrder(id, PERPETUAL));
  const inBatch = (price, params) => ({ symbol: PERPETUAL, type: 'limit', side: 'buy', amount: 0.01, price, params });
  await patiently(() => trader.createOrders([inBatch(90_000, { stopLoss: { triggerPrice: 50_004 } }), inBatch(58_000, {})]));

  const stops = (orders) => orders.filter(({ triggerPrice }) => Number(triggerPrice)).map((stop) => `${Number(stop.triggerPrice)} ${stop.orderStatus}`);
  await eventually(() => assert.deepEqual(stops(stream.of('order').flatMap(({ data }) => data)), ['50002 Untriggered', '50002 Cancelled']));
  assert.deepEqual(stops((await patiently(() => trader.privateGetV5OrderHistory({ category: 'linear' }))).result.list), ['50002 Cancelled']);
  stream.close();
}

await play(
  aRequestThatRepeatsAStopForAPartDoesTheRest,
  copiesOfAStopForAPartThatOverlapLeaveOne,
  theStopsOfARejectedOrderAreNeverShown,
  aResentStopForAPartIsNotAddedAgain,
  requestsForOnePositionsStopsThatOverlapLeaveOneOfEachKind,
  noFieldOfAnOrderIsIgnored,
  anAmendmentMayRepeatAStopsTerms,
  aSpotStopGoesByThePriceThatTriggersIt,
  noParameterOfAReadIsIgnored,
  nothingTradesAfterCancelAll,
  cancelAllReachesAHaltedBook,
  cancelAllOverTheRateDoesNotTakeAHaltedBookForEmpty,
  cancelAllReachesABookThatHasJustBeenListed,
  evenUnderASymbolThatItKnowsAsDelisted,
  serversThatTakeTurnsGiveEachOrderItsOwnOutcome,
);
