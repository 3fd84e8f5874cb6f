// The venue is restored from a backup that lacks its last orders and trades, and then uses their numbers again. One web server lives through
// that, and one is started afterwards, as a standby site's is. Later the venue restarts and loses nothing.
import assert from 'node:assert/strict';
import ccxt from 'ccxt';
import { connect, createKey, eventually, meridian, patiently, ready, startWebServer, url } from './venue.js';

const SYMBOL = 'BTC/USD';
const BOOK = { category: 'spot', symbol: 'BTC-USD' };
const AMOUNT = 0.001;

const isLoss = (failure) => failure.constructor === ccxt.ExchangeError && ['10016', 'history was lost'].every((text) => failure.message.includes(text));
const ids = (list) => list.map(({ id }) => id);
const bid = (client, name) => client.createOrder(SYMBOL, 'limit', 'buy', AMOUNT, 58_000, { clientOrderId: name });

/** Each call makes the same requests, and so takes the same numbers of the key's session. */
async function trade(client, name) {
  await meridian(`order sell ${AMOUNT} BTC-USD 60000 --session 12`);
  const resting = await patiently(() => bid(client, `${name}-resting`));
  const taking = await patiently(() => client.createOrder(SYMBOL, 'limit', 'buy', AMOUNT, 60_000, { clientOrderId: `${name}-taking` }));
  const [fill] = await patiently(() => client.fetchOrderTrades(taking.id, SYMBOL));
  assert.equal(fill.order, taking.id);
  assert.equal((await patiently(() => client.fetchTrades(SYMBOL))).at(-1).id, fill.id);
  const ledger = (await patiently(() => client.fetchLedger())).filter((entry) => entry.info.tradeId === fill.id);
  assert.ok(ledger.length >= 2);
  return { resting, taking, fill, ids: ids([resting, taking, fill, ...ledger]) };
}

const LISTS = ['privateGetV5OrderRealtime', 'privateGetV5OrderHistory', 'privateGetV5ExecutionList', 'privateGetV5AccountTransactionLog'];
const page = (client, list, cursor = '') => patiently(() => client[list]({ ...(list.endsWith('Log') ? {} : BOOK), limit: 1, cursor }));
const cursors = (client) => Promise.all(LISTS.map(async (list) => [list, (await page(client, list)).result.nextPageCursor]));

const [key, readKey] = [await createKey(11, 'trade'), await createKey(11, 'read')];
const [trader, reader] = [await ready(key, url), await ready(readKey, url)];
const kept = await trade(trader, 'kept');
await meridian('backup --to PLACE');
const lost = await trade(trader, 'lost');
const lostCursors = await cursors(trader);

await meridian('kill every disk');
const end = Number(/records 1 to (\d+)/.exec(await meridian('restore --from PLACE'))[1]);
await meridian('up');
await meridian('confirm-access --changes-are-repeated');
await meridian('resume --all');
// A server that has yet to see the books open asks the venue before it refuses an order, and that takes one of the session's numbers.
await eventually(async () => {
  assert.equal(Number((await trader.publicGetV5MarketTime()).retExtInfo.lostAfterSeq), end);
  assert.equal((await trader.publicGetV5MarketInstrumentsInfo(BOOK)).result.list[0].status, 'Trading');
});

// Each key is told once in its requests and once in its streams, at either server. A new key has lost nothing.
await assert.rejects(patiently(() => bid(trader, 'refused')), isLoss);
await assert.rejects(patiently(() => reader.fetchBalance()), isLoss);
await assert.rejects(patiently(() => reader.watchMyTrades()), isLoss);
const elsewhere = await ready(key, (await startWebServer()).url);
await assert.rejects(patiently(() => elsewhere.createOrderWs(SYMBOL, 'limit', 'buy', AMOUNT, 58_000)), isLoss);
await assert.rejects(patiently(() => elsewhere.watchOrders()), isLoss);
const newcomer = await ready(await createKey(11, 'trade'), url);
await patiently(() => newcomer.fetchBalance());
const { timeline, lostAfterSeq } = (await trader.publicGetV5MarketTime()).retExtInfo;
assert.equal(Number(lostAfterSeq), end);
assert.ok(kept.fill.info.seq <= end && end < lost.fill.info.seq);

// The venue uses the lost numbers again, but the API does not use their IDs.
const streamed = reader.watchMyTrades();
const later = await trade(trader, 'later');
assert.deepEqual(later.ids.slice(0, 3), lost.ids.slice(0, 3).map((id) => `${id}-${timeline}`));
assert.ok(later.ids.every((id) => id.endsWith(timeline)));
assert.deepEqual(Array.from(await streamed, (fill) => [fill.id, fill.order]), [[later.fill.id, later.taking.id]]);
for (const client of [trader, elsewhere, newcomer]) {
  for (const request of [
    () => client.cancelOrder(lost.resting.id, SYMBOL),
    () => client.editOrder(lost.resting.id, SYMBOL, 'limit', 'buy', AMOUNT, 57_999),
    () => client.fetchOrder(lost.resting.id, SYMBOL, { acknowledged: true }),
    () => client.fetchOrderTrades(lost.taking.id, SYMBOL),
  ]) {
    await assert.rejects(patiently(request), (failure) => failure instanceof ccxt.OrderNotFound && /history was lost/.test(failure.message));
  }
}
for (const [list, cursor] of lostCursors) await assert.rejects(page(trader, list, cursor), /10016.*first page/);
for (const [list, cursor] of await cursors(trader)) assert.equal((await page(trader, list, cursor)).result.list.length, 1);

// What was kept has kept its IDs, and a restart that loses nothing changes none and is no news.
async function assertNothingHasChanged() {
  assert.deepEqual(ids(await patiently(() => trader.fetchOpenOrders(SYMBOL))).sort(), ids([kept.resting, later.resting]).sort());
  const fills = (await patiently(() => reader.fetchMyTrades(SYMBOL))).slice(-2);
  assert.deepEqual(fills.map((fill) => [fill.id, fill.order]), [kept, later].map(({ fill, taking }) => [fill.id, taking.id]));
}
await assertNothingHasChanged();
await meridian('kill every node');
await meridian('up');
await assertNothingHasChanged();
assert.notEqual((await trader.publicGetV5MarketTime()).retExtInfo.timeline, timeline);
await assert.rejects(patiently(() => bid(trader, 'later-resting')), new RegExp(`110072.*"orderId":"${later.resting.id}"`));
assert.equal((await patiently(() => newcomer.cancelOrder(kept.resting.id, SYMBOL))).id, kept.resting.id);
assert.equal((await patiently(() => trader.privatePostV5OrderCancel({ ...BOOK, orderLinkId: 'later-resting' }))).result.orderId, later.resting.id);

// A key's first request in a timeline needs a query, which must not depend on a risk replica.
const unused = await connect(await createKey(11, 'trade'));
await meridian('kill risk-1');
const { orderId } = (await patiently(() => unused.privatePostV5OrderCreate({ ...BOOK, side: 'Buy', orderType: 'Limit', qty: '0.001', price: '58000' }))).result;
await patiently(() => unused.privatePostV5OrderCancel({ ...BOOK, orderId }));
await meridian('up');
process.exit(0);
