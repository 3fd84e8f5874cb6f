// What the server answers while a part of the venue hangs.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { copyFileSync, mkdtempSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import WebSocket from 'ws';
import { authArgs, listen, newReader, newTrader, place, play } from './scenes.js';
import { connect, createKey, eventually, meridian, patiently, startWebServer, url, webCommand } from './venue.js';

const SPOT = 'BTC/USD';

/** Its database accepts connections, and never answers. */
async function startServerWithHungDatabase() {
  const database = createServer((connection) => connection.on('error', () => {})).listen(0, '127.0.0.1');
  await once(database, 'listening');
  const venue = webCommand.at(-1).replace('--cluster=', '');
  const copy = mkdtempSync(`${venue}-web-`);
  for (const file of ['cluster.toml', 'passwords', 'api-keys.master']) copyFileSync(`${venue}/${file}`, `${copy}/${file}`);
  const settings = ['host = "127.0.0.1"', `port = ${database.address().port}`, 'database = "hung"', 'user = "web"', 'password = "unused"'];
  writeFileSync(`${copy}/history.toml`, settings.join('\n'), { mode: 0o600 });
  return startWebServer([...webCommand.slice(0, -1), `--cluster=${copy}/cluster.toml`]);
}

const server = await startServerWithHungDatabase();
const id = await place(await newTrader(401), SPOT, 'buy', 0.01, 59_000);

async function openOrdersSinceATimeNeedNoHistory() {
  const reader = await newReader(401, server.url);
  const open = await eventually(() => reader.fetchOpenOrders(SPOT, Date.now() - 3_600_000));
  assert.deepEqual(open.map((order) => [order.id, order.info.createdTime]), [[id, undefined]]);
}

async function balancesDoNotWaitBehindReadsOfTheHistory() {
  const reader = await newReader(401, server.url);
  for (let count = 0; count < 40; count++) reader.fetchMyTrades(SPOT).catch(() => {});
  await sleep(500);
  assert.equal((await eventually(() => reader.fetchBalance())).BTC.total, 100);
}

async function norDoBooksDependOnCandles() {
  const [book, candles] = ['orderbook.1.BTC-USD', 'kline.1.BTC-USD'];
  const stream = await listen('public/spot', server.url);
  await eventually(async () => assert.ok((await stream.ask('subscribe', book)).success));
  assert.match((await stream.ask('subscribe', candles)).ret_msg, /^kline\.1\.BTC-USD: the history/);
  const earlier = stream.of(book).length;
  await eventually(() => assert.ok(stream.of(book).length > earlier));
}

async function aSilentFeedsBookIsRefusedAfterTwoSeconds() {
  const status = async (path) => (await fetch(`${url}/v5/market/${path}?category=spot&symbol=BTC-USD`)).status;
  const isServed = () => eventually(async () => assert.equal(await status('orderbook'), 200));
  const frontEnds = ['frontend-1', 'frontend-2'];
  await isServed();
  for (const node of frontEnds) await meridian(`pause ${node}`);
  try {
    await sleep(2_100);
    assert.deepEqual([await status('orderbook'), await status('tickers')], [503, 503]);
  } finally {
    for (const node of frontEnds) await meridian(`wake ${node}`);
    for (const node of frontEnds) await meridian(`await-ready ${node}`);
  }
  await isServed();
}

/** @param {string} role @param {() => Promise<void>} scene */
async function whilePaused(role, scene) {
  const nodes = new Set((await meridian('status')).match(new RegExp(`${role}-\\d`, 'g')));
  assert.ok(nodes.size > 0);
  for (const node of nodes) await meridian(`pause ${node}`);
  try {
    await scene();
  } finally {
    for (const node of nodes) await meridian(`wake ${node}`);
  }
}

/** A server's first query must not be the one that finds out, by running out of time. An auth waits for such a query. */
async function noKeyWaitsForRiskReplicas() {
  const key = await createKey(401, 'read');
  await whilePaused('risk', () =>
    eventually(async () => {
      const fresh = await startWebServer();
      await (await connect(key, fresh.url)).privateGetV5AccountWalletBalance().finally(fresh.kill);
    }),
  );
}

/** The reader has been told nothing of the fill, so only its age can call for it. */
async function noAnswerLacksWhatIsOverTwoSecondsOld() {
  const trader = await newTrader(402);
  const reader = await newReader(402);
  const shows = (trades) => trades.some((trade) => trade.amount === 0.0017);
  const reads = [() => reader.fetchMyTrades(SPOT), () => reader.fetchTrades(SPOT)];
  await whilePaused('history', async () => {
    await place(trader, SPOT, 'buy', 0.0017, 60_100);
    await sleep(4_500); // The server's own idea of venue time may be 2 s behind.
    const outcomes = await Promise.all(reads.map((read) => read().then(shows, () => 'refused')));
    assert.deepEqual(outcomes, ['refused', 'refused']);
  });
  for (const read of reads) assert.ok(shows(await patiently(read)));
}

/** It has just been told of an order that the history lacks. */
async function whatTheHistoryHasIsReadWhileItIsBehind() {
  const trader = await newTrader(403);
  await place(trader, SPOT, 'buy', 0.0019, 60_100);
  const fill = (await patiently(() => trader.fetchMyTrades(SPOT))).at(-1);
  const until = fill.timestamp;
  await sleep(10);
  await place(trader, SPOT, 'buy', 0.0021, 60_100);
  await patiently(() => trader.fetchMyTrades(SPOT));
  await whilePaused('history', async () => {
    await place(trader, SPOT, 'buy', 0.0023, 60_100);
    assert.equal((await patiently(() => trader.fetchMyTrades(SPOT, undefined, undefined, { until }))).at(-1).id, fill.id);
    assert.equal((await patiently(() => trader.fetchClosedOrders(SPOT, undefined, undefined, { until }))).at(-1).id, fill.order);
    await assert.rejects(trader.fetchMyTrades(SPOT));
  });
}

/** The replicas still answer, and look just as they would if the venue went on without them. */
async function aPrivateStreamEndsWhenItsRecordsStop() {
  const reader = await newReader(401);
  const socket = new WebSocket(`${url.replace('http', 'ws')}/v5/private`);
  await once(socket, 'open');
  socket.send(JSON.stringify({ op: 'auth', args: authArgs(reader, Date.now() + 59_000) }));
  assert.equal(JSON.parse((await once(socket, 'message'))[0]).success, true);
  await whilePaused('sequencer', () =>
    eventually(() => {
      socket.send('{"op":"ping"}', () => {}); // Silence would close it too.
      assert.equal(socket.readyState, WebSocket.CLOSED);
    }),
  );
}

await play(
  openOrdersSinceATimeNeedNoHistory,
  balancesDoNotWaitBehindReadsOfTheHistory,
  norDoBooksDependOnCandles,
  noKeyWaitsForRiskReplicas,
  noAnswerLacksWhatIsOverTwoSecondsOld,
  whatTheHistoryHasIsReadWhileItIsBehind,
  aSilentFeedsBookIsRefusedAfterTwoSeconds,
  aPrivateStreamEndsWhenItsRecordsStop,
);
