// Two accounts trade with each other, each key through two web servers at once, while the leader, a front end and a web server are killed.
// Every order is sent until its outcome is known. Each must then exist once, and the streams must have told every fill once.
import assert from 'node:assert/strict';
import ccxt from 'ccxt';
import { connect, createKey, eventually, meridian, startWebServer, url } from './venue.js';

const SYMBOL = 'BTC/USD';
const AMOUNT = 0.0005;
const SENDERS = 4;
const ORDERS_PER_PHASE = 150;

const second = await startWebServer();
const start = Date.now();
let acknowledged = 0;
let trading = true;

async function open(account, side) {
  const key = await createKey(account, 'trade');
  const clients = [await connect(key, url), await connect(key, second.url)];
  await Promise.all(clients.map((client) => eventually(() => Promise.all([client.loadMarkets(true), client.isUnifiedEnabled()]))));
  const [watcher] = clients;
  Object.assign(watcher.options, { tradesLimit: 1e6, ordersLimit: 1e6 });
  const failures = [];
  for (const method of ['watchMyTrades', 'watchOrders']) {
    (async () => {
      for (;;) await watcher[method]();
    })().catch((failure) => failures.push(failure));
  }
  await eventually(async () => {
    await watcher.createOrder(SYMBOL, 'limit', 'buy', AMOUNT, 59_000, { timeInForce: 'IOC' });
    assert.ok(watcher.orders.length > 0);
  });
  const coins = (await eventually(() => watcher.fetchBalance())).BTC.total;
  return { side, clients, watcher, failures, coins, orderIds: new Map() };
}

/** Returns the ID of the one order that has this name. */
async function place({ clients, side }, name, server) {
  return eventually(() =>
    clients[server++ % clients.length].createOrder(SYMBOL, 'limit', side, AMOUNT, 60_000, { clientOrderId: name }).then(
      (order) => order.id,
      (failure) => {
        if (failure instanceof ccxt.NetworkError) throw failure;
        return /"retCode":110072.*"orderId":"([^"]+)"/.exec(failure.message)?.[1] ?? `rejected: ${failure.message}`;
      },
    ),
  );
}

async function send(trader, sender) {
  for (let count = 0; trading; count++) {
    const name = `${sender}-${count}`;
    const servers = count % 5 === 0 ? [0, 1] : [sender];
    const orderIds = await Promise.all(servers.map((server) => place(trader, name, server)));
    assert.equal(new Set(orderIds).size, 1, `${name} is ${orderIds}`);
    trader.orderIds.set(name, orderIds[0]);
    acknowledged++;
  }
}

async function everyPage(request) {
  const rows = [];
  let cursor = '';
  do {
    const { result } = await eventually(() => request({ category: 'spot', symbol: 'BTC-USD', startTime: start - 60_000, limit: 200, cursor }));
    rows.push(...result.list.filter((row) => /^\d+-\d+$/.test(row.orderLinkId)));
    cursor = result.nextPageCursor;
  } while (cursor);
  return rows;
}

async function check({ side, watcher, failures, coins, orderIds }) {
  const orders = await everyPage((page) => watcher.privateGetV5OrderHistory(page));
  assert.deepEqual(orders.map((order) => [order.orderLinkId, order.orderId]).sort(), [...orderIds].sort());
  const fills = (await everyPage((page) => watcher.privateGetV5ExecutionList(page))).reverse();
  assert.equal(fills.length, orders.filter((order) => order.orderStatus === 'Filled').length);
  const bought = (await eventually(() => watcher.fetchBalance())).BTC.total - coins;
  assert.equal(Math.round(bought / AMOUNT), side === 'buy' ? fills.length : -fills.length);
  assert.deepEqual(failures, []);
  await eventually(() => {
    assert.deepEqual(Array.from(watcher.myTrades, (trade) => trade.info), fills);
    const streamed = new Map(Array.from(watcher.orders, (order) => [order.id, order.info]));
    orders.forEach((order) => assert.deepEqual(streamed.get(order.orderId), order));
  });
  return fills.map((fill) => fill.execId);
}

const traders = [await open(11, 'buy'), await open(12, 'sell')];
const senders = Promise.all(traders.flatMap((trader) => Array.from({ length: SENDERS }, (_, sender) => send(trader, sender))));
for (const fault of [() => meridian('kill leader'), () => meridian('kill frontend-1'), second.kill, () => (trading = false)]) {
  const enough = acknowledged + ORDERS_PER_PHASE;
  await eventually(() => assert.ok(acknowledged >= enough));
  await fault();
}
await senders;
for (const { watcher } of traders) await eventually(() => watcher.cancelAllOrders(SYMBOL));
const [bought, sold] = await Promise.all(traders.map(check));
assert.ok(bought.length >= ORDERS_PER_PHASE);
assert.deepEqual(bought, sold);
process.exit(0);
