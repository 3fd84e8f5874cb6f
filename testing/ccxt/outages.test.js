// What the server answers while the history or the market data hangs.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { copyFileSync, mkdtempSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import { newReader, newTrader, place, play } from './scenes.js';
import { eventually, meridian, startWebServer, url, webCommand } from './venue.js';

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
  }
  await isServed();
}

await play(openOrdersSinceATimeNeedNoHistory, balancesDoNotWaitBehindReadsOfTheHistory, aSilentFeedsBookIsRefusedAfterTwoSeconds);
