// The released ccxt trades on the BTC books of an example venue, whose best bid and ask are one coin each at 59,970 and 60,030.
import assert from 'node:assert/strict';
import { createHmac } from 'node:crypto';
import ccxt from 'ccxt';
import { connect, createKey, eventually, meridian, startWebServer, url } from './venue.js';

const SPOT = 'BTC/USD';
const PERPETUAL = 'BTC/USD:USD';
const keys = { alice: await createKey(11, 'trade'), reader: await createKey(11, 'read'), bob: await createKey(12, 'trade') };
const [alice, reader, bob] = await Promise.all(Object.values(keys).map((key) => connect(key)));
for (const exchange of [alice, reader, bob]) {
  // A busy machine may fail to carry out a request in time, and says so.
  Object.assign(exchange.options, { maxRetriesOnFailure: 8, maxRetriesOnFailureDelay: 500, recvWindow: 30_000 });
}

const pick = (object, ...names) => names.map((name) => object[name]);
const ids = (orders) => orders.map((order) => order.id).sort();
const fetchOrder = (exchange, id, symbol) => exchange.fetchOrder(id, symbol, { acknowledged: true });
const streamed = (id) => reader.orders.find((order) => order.id === id);

/** Another key of the account watches, so all that it hears comes from other sessions. */
async function watch() {
  const early = await alice.createOrder(SPOT, 'limit', 'buy', 0.01, 58_500, { clientOrderId: 'early' });
  assert.deepEqual([...(await reader.watchPositions())], []);
  for (const method of ['watchMyTrades', 'watchPositions', 'watchBalance', 'watchOrders']) reader[method]().catch(() => {});
  await eventually(async () => {
    await alice.editOrder(early.id, SPOT, 'limit', 'buy', 0.02);
    assert.deepEqual(pick(streamed(early.id), 'clientOrderId', 'amount', 'price'), ['early', 0.02, 58_500]);
  });
  await alice.cancelOrder(early.id, SPOT);
}

async function restingOrders(symbol, name) {
  const { id } = await alice.createOrder(symbol, 'limit', 'buy', 0.1, 59_000.01, { clientOrderId: name, postOnly: true });
  await assert.rejects(alice.createOrder(symbol, 'limit', 'buy', 0.1, 59_000.01, { clientOrderId: name }), new RegExp(`110072.*${id}`));
  const [open, ...others] = await alice.fetchOpenOrders(symbol);
  assert.deepEqual(others, []);
  assert.deepEqual(pick(open, 'id', 'clientOrderId', 'status', 'side', 'amount', 'price', 'postOnly'), [id, name, 'open', 'buy', 0.1, 59_000.01, true]);
  assert.ok(Math.abs(open.timestamp - Date.now()) < 60_000);

  await alice.editOrder(id, symbol, 'limit', 'buy', undefined, 59_100);
  await alice.editOrder(undefined, symbol, 'limit', 'buy', 0.3, undefined, { clientOrderId: name });
  assert.deepEqual(pick(await alice.fetchOpenOrder(id, symbol), 'amount', 'price'), [0.3, 59_100]);

  await assert.rejects(bob.cancelOrder(id, symbol), ccxt.OrderNotFound);
  await assert.rejects(fetchOrder(bob, id, symbol), ccxt.OrderNotFound);
  await assert.rejects(alice.cancelOrder(id, 'ETH/USD'), ccxt.OrderNotFound);
  await assert.rejects(reader.cancelOrder(id, symbol), ccxt.PermissionDenied);
  await assert.rejects(reader.cancelAllOrders(symbol), ccxt.PermissionDenied);
  assert.equal((await alice.cancelOrder(undefined, symbol, { orderLinkId: name })).id, id);
  await assert.rejects(alice.cancelOrder(id, symbol), ccxt.OrderNotFound);

  const ended = ['canceled', name, 0.3, 59_100, 0];
  const brief = (order) => pick(order, 'status', 'clientOrderId', 'amount', 'price', 'filled');
  assert.deepEqual(brief(await fetchOrder(alice, id, symbol)), ended);
  assert.deepEqual(brief((await alice.fetchCanceledOrders(symbol)).at(-1)), ended);
  await eventually(() => assert.deepEqual(brief(streamed(id)), ended));
}

async function fills(symbol) {
  const { id } = await alice.createOrder(symbol, 'market', 'buy', 1.5);
  const trades = [[id, 'buy', 'taker', 60_030, 1, 30.015, 'USD'], [id, 'buy', 'taker', 60_060, 0.5, 15.015, 'USD']];
  const briefs = (all) =>
    [...all]
      .filter((trade) => trade.symbol === symbol)
      .sort((one, other) => one.id - other.id)
      .map((trade) => [...pick(trade, 'order', 'side', 'takerOrMaker', 'price', 'amount'), trade.fee.cost, trade.fee.currency]);
  assert.deepEqual(briefs(await alice.fetchMyTrades(symbol)), trades);
  assert.deepEqual(briefs(await alice.fetchOrderTrades(id, symbol)), trades);
  assert.deepEqual(briefs(await alice.fetchMyTrades(symbol, 1, undefined, { paginate: true, maxEntriesPerRequest: 1 })), trades);
  assert.deepEqual(await bob.fetchOrderTrades(id, symbol), []);

  const filled = [id, 'closed', 'market', undefined, 1.5, 90_060, 60_040, 45.03];
  const brief = (order) => [...pick(order, 'id', 'status', 'type', 'clientOrderId', 'filled', 'cost', 'average'), order.fee.cost];
  assert.deepEqual((await alice.fetchClosedOrders(symbol)).map(brief), [filled]);
  await eventually(() => {
    assert.deepEqual(briefs(reader.myTrades), trades);
    assert.deepEqual(brief(streamed(id)), filled);
  });
}

async function positions() {
  const long = [PERPETUAL, 'long', 1.5, 60_040];
  const brief = (position) => pick(position, 'symbol', 'side', 'contracts', 'entryPrice');
  assert.deepEqual((await alice.fetchPositions()).map(brief), [long]);
  assert.equal((await bob.fetchPosition(PERPETUAL)).contracts, 0);
  await eventually(() => assert.deepEqual([...reader.positions].map(brief), [long]));
}

/** The last trade is at 60,060, and Bob's sale brings it to 59,970. */
async function stops(symbol, direction) {
  const loss = await alice.createOrder(symbol, 'market', 'sell', 0.25, undefined, { stopLossPrice: 59_000 });
  const entry = await alice.createOrder(symbol, 'limit', 'buy', 0.1, 61_100, { triggerPrice: 61_000, ...direction });
  const plain = await alice.createOrder(symbol, 'limit', 'buy', 0.1, 59_000);
  await alice.editOrder(loss.id, symbol, 'market', 'sell', undefined, undefined, { triggerPrice: 60_000 });
  const waiting = await alice.fetchOpenOrders(symbol, undefined, undefined, { trigger: true });
  assert.deepEqual(waiting.map((order) => pick(order, 'id', 'triggerPrice')), [[loss.id, 60_000], [entry.id, 61_000]]);

  await bob.createOrder(symbol, 'market', 'sell', 0.1);
  const brief = (order) => pick(order, 'status', 'triggerPrice', 'filled', 'average');
  await eventually(async () => {
    assert.deepEqual(brief(streamed(loss.id)), ['closed', 60_000, 0.25, 59_970]);
    assert.deepEqual(brief(await fetchOrder(alice, loss.id, symbol)), brief(streamed(loss.id)));
  });
  assert.deepEqual(ids(await alice.cancelAllOrders(symbol, { trigger: true })), [entry.id]);
  assert.deepEqual(ids(await alice.fetchOpenOrders(symbol)), [plain.id]);
}

async function cancellingAll() {
  await meridian('order buy 0.1 BTC-PERP 58900 --session 11');
  const spot = await alice.fetchOpenOrders(SPOT);
  const paged = { paginate: true, maxEntriesPerRequest: 1 };
  await eventually(async () => assert.equal((await alice.fetchOpenOrders(undefined, 1, undefined, paged)).length, 2));
  await alice.cancelAllOrders();
  assert.deepEqual(await alice.fetchOpenOrders(), []);
  assert.deepEqual(ids(await alice.fetchOpenOrders(SPOT)), ids(spot));
  await alice.cancelAllOrders(SPOT);
  assert.deepEqual(await alice.fetchOpenOrders(SPOT), []);
}

async function overTheSocket(symbol) {
  const { id } = await alice.createOrderWs(symbol, 'limit', 'buy', 0.1, 59_000);
  await alice.editOrderWs(id, symbol, 'limit', 'buy', 0.2, 59_001);
  await alice.cancelOrderWs(id, symbol);
  await assert.rejects(alice.cancelOrderWs(id, symbol), ccxt.OrderNotFound);
  await eventually(() => assert.deepEqual(pick(streamed(id), 'status', 'amount', 'price'), ['canceled', 0.2, 59_001]));
}

async function money() {
  const { id } = await alice.createMarketBuyOrderWithCost(SPOT, 6_006);
  assert.deepEqual(pick(await fetchOrder(alice, id, SPOT), 'filled', 'cost'), [0.1, 6_006]);
  await alice.createOrder(SPOT, 'limit', 'sell', 2, 61_000);
  const balance = await alice.fetchBalance();
  assert.deepEqual(balance.BTC, { free: 9.35, used: 2, total: 11.35 });
  await eventually(() => assert.deepEqual(reader.balance.unified.BTC, balance.BTC));
  await alice.cancelAllOrders(SPOT);

  const ledger = await alice.fetchLedger();
  assert.deepEqual(ids(await alice.fetchLedger(undefined, 1, undefined, { paginate: true, maxEntriesPerRequest: 4 })), ids(ledger));
  for (const coin of ['USD', 'BTC']) {
    const entries = ledger.filter((entry) => entry.currency === coin);
    const sum = entries.reduce((total, entry) => ccxt.Precise.stringAdd(total, entry.info.change), '0');
    assert.equal(Number(sum), balance[coin].total);
    assert.equal(entries[0].before, 0);
    const first = await alice.fetchLedger(coin, undefined, undefined, { endTime: entries[0].timestamp });
    assert.deepEqual(first.map((entry) => entry.after), [entries[0].amount]);
  }
}

function signed(path, body, { key, secret } = keys.bob, time = Date.now()) {
  const signature = createHmac('sha256', secret).update(`${time}${key}30000${body}`).digest('hex');
  const headers = { 'X-BAPI-API-KEY': key, 'X-BAPI-TIMESTAMP': time, 'X-BAPI-RECV-WINDOW': 30_000, 'X-BAPI-SIGN': signature };
  return (at = path, sent = body, server = url) => eventually(async () => (await fetch(`${server}/v5/order/${at}`, { method: 'POST', headers, body: sent })).json());
}

async function mistakes() {
  await assert.rejects(bob.createOrder(SPOT, 'limit', 'sell', 50, 61_000), ccxt.InsufficientFunds);
  await assert.rejects(bob.createOrder(SPOT, 'limit', 'buy', 0.1, 90_000), ccxt.InvalidOrder);
  await assert.rejects(bob.createOrder('BTC/USD', 'limit', 'buy', 0.1, 59_000, { stopLoss: 58_000 }), /does not take .*stopLoss/);

  const order = '{"category":"spot","symbol":"BTC-USD","side":"Buy","orderType":"Limit","qty":0.1,"price":59000.07}';
  const request = signed('create', order);
  const { orderId } = (await request()).result;
  assert.deepEqual(pick(await request(), 'retCode', 'result'), [110072, { orderId }]);
  const amendment = signed('amend', JSON.stringify({ category: 'spot', symbol: 'BTC-USD', orderId, qty: '0.2' }));
  assert.equal((await amendment()).retCode, 0);
  for (const [send, code, reason] of [
    [amendment, 10002, /has had its answer/],
    [() => request('cancel-all'), 10001, /does not take/],
    [() => request('create', order.replace('Buy', 'Sell')), 10004, /signature/],
    [signed('create', order, { key: keys.alice.key, secret: keys.bob.secret }), 10004, /signature/],
    [signed('create', order, { key: keys.bob.secret, secret: keys.bob.key }), 10003, /^an API key is[^0-9]*16[^0-9]*$/],
    [signed('create', order, keys.bob, Date.now() - 31_000), 10002, /timestamp/],
    [signed('create', order, keys.bob, Date.now() + 600_000), 10002, /timestamp/],
    [signed('create', order.replace('0.1', '0.10000000000000001')), 10001, /qty.*decimal places/],
    [signed('create', order.replace('0.1', '"0,1"')), 10001, /qty must be a positive decimal/],
    [signed('create', order.replace('}', ',"qty":2}')), 10001, /twice/],
    [signed('create', order.slice(0, -1)), 10001, /not JSON/],
    [signed('create', ''), 10001, /one JSON object/],
    [signed('create', ' '.repeat(20_000)), 10001, /16384 bytes/],
  ]) {
    const answer = await send();
    assert.equal(answer.retCode, code, answer.retMsg);
    assert.match(answer.retMsg, reason);
  }
  assert.deepEqual((await bob.fetchOpenOrders(SPOT)).map((open) => pick(open, 'id', 'price')), [[orderId, 59_000.07]]);
}

/** Each would succeed by now, and the second server starts after they were answered. */
async function replaysAtAnotherServer() {
  const name = { category: 'spot', symbol: 'BTC-USD', orderLinkId: 'replayed' };
  const requests = [
    ['cancel', name, 110001],
    ['amend', { ...name, qty: '0.2' }, 110001],
    ['cancel-all', { category: 'spot' }, 0],
    ['cancel-all', { category: 'spot', orderFilter: 'Order' }, 0],
    ['create', { ...name, orderLinkId: 'taker', side: 'Buy', orderType: 'Limit', qty: '0.01', price: '60000', timeInForce: 'PostOnly' }, 170210],
  ].map(([path, fields, code]) => ({ send: signed(path, JSON.stringify(fields)), code }));
  const ask = await alice.createOrder(SPOT, 'limit', 'sell', 0.01, 60_000);
  for (const { send, code } of requests) assert.equal((await send()).retCode, code);
  await alice.cancelOrder(ask.id, SPOT);
  const { id } = await bob.createOrder(SPOT, 'limit', 'buy', 0.1, 59_000, { clientOrderId: name.orderLinkId });

  const second = await startWebServer();
  for (const { send, code } of requests) {
    // A rejected order gets its rejection again, though the ask that it would have taken has gone.
    assert.match((await send(undefined, undefined, second.url)).retMsg, code === 170210 ? /^WouldTake/ : /has had its answer/);
  }
  const race = signed('amend', JSON.stringify({ ...name, price: '59001' }));
  const answers = await Promise.all([url, second.url, url].map((server) => race(undefined, undefined, server)));
  assert.deepEqual(answers.map((answer) => answer.retCode).sort(), [0, 10002, 10002]);
  second.kill();
  await eventually(async () => assert.deepEqual((await bob.fetchOpenOrders(SPOT)).map((open) => pick(open, 'id', 'amount', 'price')), [[id, 0.1, 59_001]]));
}

async function revoking() {
  const ended = assert.rejects(reader.watchMyTrades(), ccxt.NetworkError);
  await meridian(`api-key revoke ${keys.reader.key}`);
  await meridian(`api-key revoke ${keys.bob.key}`);
  await ended;
  await Promise.all([
    assert.rejects(bob.createOrder(SPOT, 'limit', 'buy', 0.1, 59_000), ccxt.AuthenticationError),
    eventually(() => assert.rejects(bob.fetchMyTrades(SPOT), ccxt.AuthenticationError)),
    eventually(() => assert.rejects(reader.watchOrders(), ccxt.AuthenticationError)),
  ]);
}

await watch();
await Promise.all([restingOrders(SPOT, 'on-spot'), restingOrders(PERPETUAL, 'on_a_perpetual')]);
await Promise.all([fills(SPOT), fills(PERPETUAL)]);
await positions();
await Promise.all([stops(SPOT, {}), stops(PERPETUAL, { triggerDirection: 'ascending' })]);
await cancellingAll();
await overTheSocket(SPOT);
await overTheSocket(PERPETUAL);
await money();
await mistakes();
await replaysAtAnotherServer();
await revoking();
process.exit(0);
