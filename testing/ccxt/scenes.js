// What the scripts of WebAnswersTest share.
import assert from 'node:assert/strict';
import { createHmac, randomUUID } from 'node:crypto';
import { once } from 'node:events';
import WebSocket from 'ws';
import { createKey, eventually, meridian, patiently, ready, url } from './venue.js';

/** Runs them all, even if one fails. @param {...() => Promise<void>} scenes @returns {Promise<never>} */
export async function play(...scenes) {
  for (const scene of scenes) {
    console.time(scene.name);
    await scene().catch((failure) => {
      console.log(`${scene.name} FAILED: ${failure.stack}`);
      process.exitCode = 1;
    });
    console.timeEnd(scene.name);
  }
  process.exit();
}

/** Opens an account with a million dollars. @param {number} account @returns ccxt, with a key that has no rate limit */
export async function newTrader(account) {
  await meridian(`open-account ${account} --max-open-orders 50000`);
  await meridian(`deposit ${account} 1000000 USD --reference dollars-of-${account}`);
  await meridian(`deposit ${account} 100 BTC --reference coins-of-${account}`);
  return ready(JSON.parse(await meridian(`api-key create ${account} --trade --orders-per-second 0 --json`)), url);
}

/** @param {number} account @param {string} server */
export const newReader = async (account, server = url) => ready(await createKey(account, 'read'), server);

/** Lists COIN-USD, and waits until these clients know it. @param {string} coin @param {string} tick @param {...object} clients */
export async function listSpot(coin, tick, ...clients) {
  await meridian(`list-instrument ${coin}-USD --base ${coin} --price 10 --tick ${tick} --lot 1`);
  for (const client of clients) {
    await eventually(async () => assert.equal((await client.loadMarkets(true))[`${coin}/USD`].precision.price, Number(tick)));
  }
}

/** A book that nobody else trades on. @param {string} coin @param {number} holder an account that gets some @param {...object} clients */
export async function newSpot(coin, holder, ...clients) {
  await meridian(`list-asset ${coin} 6`);
  await meridian(`deposit ${holder} 1000 ${coin} --reference first-${coin}`);
  await listSpot(coin, '0.01', ...clients);
  return `${coin}/USD`;
}

/** Makes exactly one limit order, however often it must be sent. @returns {Promise<string>} its ID */
export function place(client, symbol, side, amount, price, params = {}) {
  const named = { clientOrderId: randomUUID(), ...params };
  return patiently(() => client.createOrder(symbol, 'limit', side, amount, price, named)).then(
    (order) => order.id,
    (failure) => /"retCode":110072.*"orderId":"([^"]+)"/.exec(failure.message)?.[1] ??
      (/rejected for good/.test(failure.message) && !params.clientOrderId ? place(client, symbol, side, amount, price, params) : Promise.reject(failure)),
  );
}

/** @param {{apiKey: string, secret: string}} client @param {number} expires @returns {(string | number)[]} */
export const authArgs = ({ apiKey, secret }, expires) => [apiKey, expires, createHmac('sha256', secret).update(`GET/realtime${expires}`).digest('hex')];

/** A connection to /v5/trade, with the answer to its auth. @param {{apiKey: string, secret: string}} client @param {string} server @param {number} expires @param {string} [localAddress] */
export async function tradeSocket(client, server = url, expires = Date.now() + 59_000, localAddress = undefined) {
  const socket = new WebSocket(`${server.replace('http', 'ws')}/v5/trade`, { localAddress });
  const waiting = [];
  socket.on('message', (text) => {
    const answer = JSON.parse(text);
    waiting[answer.reqId](answer);
  });
  socket.on('close', (status, reason) => waiting.forEach((resolve) => resolve({ closed: String(reason) })));
  await once(socket, 'open');
  const ask = (op, ...args) =>
    new Promise((resolve, reject) => {
      const header = { 'X-BAPI-TIMESTAMP': Date.now(), 'X-BAPI-RECV-WINDOW': 60_000 };
      socket.send(JSON.stringify({ op, reqId: waiting.push(resolve) - 1, header, args }), (failure) => failure && reject(failure));
    });
  const auth = await ask('auth', ...authArgs(client, expires));
  return { socket, ask, auth };
}

/** @param {string} path @param {string} server @returns a WebSocket with all that it has been sent */
export async function listen(path, server = url) {
  const socket = new WebSocket(`${server.replace('http', 'ws')}/v5/${path}`);
  const messages = [];
  socket.on('message', (text) => messages.push(JSON.parse(text)));
  await once(socket, 'open');
  async function ask(op, ...args) {
    const id = `${messages.length}`;
    socket.send(JSON.stringify({ op, args, req_id: id }));
    return eventually(() => messages.find((message) => message.req_id === id) ?? assert.fail(`no answer to ${op}`));
  }
  return { ask, close: () => socket.close(), of: (topic) => messages.filter((message) => message.topic === topic) };
}

/** Once the venue has admitted a key, its requests no longer count against its address. @returns a function that asks */
export async function admittedSocket(client, server = url) {
  const { ask } = await tradeSocket(client, server);
  await eventually(async () => assert.equal((await ask('order.cancel', { category: 'spot', symbol: 'BTC-USD', orderLinkId: 'none' })).retCode, 110001));
  return ask;
}

/** @param {object} client @param {number} millis @returns {Promise<number>} the venue's time before that */
export async function letVenueTimePass(client, millis) {
  const now = async () => Number((await patiently(() => client.fetchPosition('BTC/USD:USD'))).info.updatedTime);
  const before = await now();
  await eventually(async () => assert.ok((await now()) > before + millis));
  return before;
}
