// A revocation reaches every door, and nobody uses up the server or another key's share of it.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { connect, createServer } from 'node:net';
import { text } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import WebSocket from 'ws';
import { authArgs, newReader, newTrader, place, play, tradeSocket } from './scenes.js';
import { createKey, eventually, meridian, patiently, ready, startWebServer, url, webCommand } from './venue.js';

const SPOT = 'BTC/USD';
const revoke = (client) => meridian(`disable-session ${client.apiKey.split('-')[0]}`);

async function aRevokedKeyLosesItsSocketForOrders() {
  const trader = await newTrader(301);
  const { socket, ask, auth } = await tradeSocket(trader);
  assert.equal(auth.retCode, 0);
  await revoke(trader);
  await eventually(() => {
    ask('ping').catch(() => {}); // Silence would close it too.
    assert.equal(socket.readyState, WebSocket.CLOSED);
  });
  // The venue is slow to refuse a key again, which must not pass for a venue that does not answer.
  await eventually(async () => {
    for (let count = 0; count < 3; count++) assert.equal((await tradeSocket(trader)).auth.retCode, 10003);
  });
}

/** ccxt can make the same auth for two connections. */
async function anAuthServesOnlyTheAddressThatUsedItFirst() {
  const [reader, expires] = [await newReader(11), Date.now() + 59_000];
  const codes = [];
  for (const address of ['127.0.0.1', '127.0.0.2', '127.0.0.1']) codes.push((await tradeSocket(reader, url, expires, address)).auth.retCode);
  assert.deepEqual(codes, [0, 10004, 0]);
  assert.equal((await tradeSocket(reader, url, expires + 1, '127.0.0.2')).auth.retCode, 0);
}

/** A port that is starved objects late, which closes the connection instead. So the scene is played until the ports have been prompt. */
async function norDoesACopyWorkAtAnotherServer() {
  const [trader, other] = [await newTrader(309), await startWebServer()];
  const open = async (path, address) => {
    const socket = new WebSocket(`${other.url.replace('http', 'ws')}/v5/${path}`, { localAddress: address });
    await once(socket, 'open');
    return socket;
  };
  const exchange = (socket, ...requests) =>
    new Promise((resolve) => {
      const answers = [];
      socket.on('message', (message) => answers.push(JSON.parse(message)) === requests.length && resolve(answers)).on('close', () => resolve(answers));
      requests.forEach((request) => socket.send(JSON.stringify(request)));
    }).finally(() => socket.terminate());
  const cancel = () => ({ op: 'order.cancel', header: { 'X-BAPI-TIMESTAMP': Date.now() }, args: [{ category: 'spot', symbol: 'BTC-USD', orderLinkId: 'none' }] });
  const usedAuth = async () => {
    const expires = Date.now() + 59_000;
    const original = await tradeSocket(trader, url, expires, '127.0.0.1');
    original.socket.terminate();
    assert.equal(original.auth.retCode, 0);
    return { op: 'auth', args: authArgs(trader, expires) };
  };
  const codesOfTrade = async (address) => {
    const answers = await exchange(await open('trade', address), await usedAuth(), cancel());
    return Object.fromEntries(answers.map((answer) => [answer.op, answer.retCode]));
  };
  try {
    await eventually(async () => assert.deepEqual(await codesOfTrade('127.0.0.1'), { auth: 0, 'order.cancel': 110001 }));
    await eventually(async () => assert.deepEqual(await codesOfTrade('127.0.0.2'), { auth: 10004, 'order.cancel': 10003 }));
    await eventually(async () => assert.equal((await exchange(await open('private', '127.0.0.1'), await usedAuth()))[0].success, true));
    await eventually(async () => assert.equal((await exchange(await open('private', '127.0.0.2'), await usedAuth()))[0].ret_code, 10004));
  } finally {
    other.kill();
  }
}

/** Its read is admitted, and then waits for the history, which wakes and goes straight past the revocation. */
async function aRevokedKeyReadsNothingLater() {
  const [revoked, trader] = [await newTrader(302), await ready(await createKey(302, 'trade'), url)];
  let later, read;
  await meridian('pause history-1');
  try {
    await place(revoked, SPOT, 'buy', 0.001, 60_100);
    read = revoked.fetchMyTrades(SPOT).catch(() => []);
    await sleep(300);
    await revoke(revoked);
    later = await place(trader, SPOT, 'buy', 0.001, 60_100);
  } finally {
    await meridian('wake history-1');
  }
  const showsIt = (fills) => fills.some((fill) => fill.order === later);
  assert.deepEqual([showsIt(await read), showsIt(await patiently(() => trader.fetchMyTrades(SPOT)))], [false, true]);
}

/** An account may have more keys than connections for queries. */
async function anAccountsKeysLeaveRoomForEachOther() {
  await meridian('open-account 303');
  const readers = [];
  while (readers.length < 10) readers.push(await newReader(303));
  const unanswered = new Set(readers);
  let isPolling = true;
  readers.forEach(async (reader) => {
    for (; isPolling; await sleep(1_000)) await reader.fetchBalance().then(() => unanswered.delete(reader), () => {});
  });
  await eventually(async () => {
    assert.equal(unanswered.size, 0);
    const connections = Number(await meridian('gauge queries_clients'));
    assert.ok(connections > 0 && connections < readers.length, `${connections} connections`);
  }).finally(() => (isPolling = false));
}

/** The server answers a ping, and keeps a fragment, before any message has come. */
async function everyFrameCountsAsARequest() {
  const server = await startWebServer([...webCommand, '--requests-per-second=5']);
  for (const send of [(socket) => socket.ping(), (socket) => socket.pong(), (socket) => socket.send('', { fin: false })]) {
    const socket = await eventually(async () => {
      const opening = new WebSocket(`${server.url.replace('http', 'ws')}/v5/public/spot`);
      await once(opening, 'open');
      return opening;
    });
    for (let count = 0; count < 2_000; count++) send(socket);
    assert.match(String((await once(socket, 'close'))[1]), /5 requests a second/);
  }
  server.kill();
}

async function eachClientOfAProxyHasItsOwnAllowanceAndTheOperatorSeesRefusals() {
  const free = createServer().listen(0, '127.0.0.1');
  await once(free, 'listening');
  const metrics = `127.0.0.1:${free.address().port}`;
  await once(free.close(), 'close');
  const server = await startWebServer([...webCommand, '--requests-per-second=1', '--proxy=127.0.0.0/24', `--metrics=${metrics}`], '/health');
  const statusFor = async (client) => (await fetch(`${server.url}/v5/market/time`, { headers: { 'X-Forwarded-For': client } })).status;
  await eventually(async () => assert.ok((await Promise.all(Array(10).fill('192.0.2.1').map(statusFor))).includes(429)));
  assert.notEqual(await statusFor('192.0.2.2'), 429);
  assert.match(await (await fetch(`http://${metrics}/metrics`)).text(), /^meridian_web_limited_total [1-9]/m);
  server.kill();
}

/** The first waits for the history, and the last is no HTTP. */
async function requestsThatAreSentTogetherAreAnsweredInOrder() {
  const socket = connect(new URL(url).port, '127.0.0.1');
  const get = (path) => `GET /v5/market/${path} HTTP/1.1\r\nHost: web\r\n\r\n`;
  socket.write(`${get('recent-trade?category=spot&symbol=BTC-USD')}${get('orderbook')}${get('tickers?category=none')}?\r\n\r\n`);
  const answers = (await text(socket)).split('HTTP/1.1 ').slice(1);
  assert.equal(answers.length, 4);
  [/^200.*"list"|^503/s, /category is missing/, /category must be/, /^400/].forEach((form, place) => assert.match(answers[place], form));
}

await play(eachClientOfAProxyHasItsOwnAllowanceAndTheOperatorSeesRefusals, requestsThatAreSentTogetherAreAnsweredInOrder, anAuthServesOnlyTheAddressThatUsedItFirst, norDoesACopyWorkAtAnotherServer, aRevokedKeyLosesItsSocketForOrders, aRevokedKeyReadsNothingLater, anAccountsKeysLeaveRoomForEachOther, everyFrameCountsAsARequest);
