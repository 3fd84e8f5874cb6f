// The annex's clients of the web API:  web.mjs RECORD SEED SERVERS ACCOUNT:KEY:SECRET...
// The first account signs its own requests, the second orders over a WebSocket, and the third uses ccxt. They judge nothing.
import { createHmac } from 'node:crypto';
import { once } from 'node:events';
import { openSync, writeSync } from 'node:fs';
import { createRequire } from 'node:module';
import { setTimeout as sleep } from 'node:timers/promises';

const require = createRequire(`${process.cwd()}/testing/ccxt/`);
const [WebSocket, ccxt] = [require('ws'), require('ccxt')];
const [directory, seed, addresses, ...logins] = process.argv.slice(2);
const servers = addresses.split(',');
const output = openSync(`${directory}/web.annex`, 'w');
// As in market.py.
const [WEB, KINDS_OF_CLIENT, BOOK, PRICES] = [1, 3, { category: 'spot', symbol: 'TAGGED' }, ['100.00', '99.99', '105.00']];
const [ORDERS_PER_SECOND, MOST_UNDER_WAY, PATIENCE_MS, LONGEST_WAIT_MS] = [15, 40, 1000, 30_000];
let [state, serial, connections, trading] = [Number(seed), WEB, 0, true];

const now = () => Math.round((performance.timeOrigin + performance.now()) * 1e6);
const record = (kind, who, message, number = 0) => writeSync(output, `${JSON.stringify({ kind, at: now(), who, number, message })}\n`);
const random = (below) => (state = (state * 48_271) % 2_147_483_647) % below;
const sign = (account, text) => createHmac('sha256', account.secret).update(text).digest('hex');
const isDefinite = ({ retCode }) => retCode === 0 || (retCode > 110_000 && retCode !== 170_007);

function connect(account, server, path, onMessage, onClose) {
  const socket = new WebSocket(`ws://${servers[server]}/v5/${path}`);
  socket.say = (message) => socket.readyState === WebSocket.OPEN && socket.send(JSON.stringify(message));
  const pings = setInterval(() => socket.say({ op: 'ping' }), 10_000);
  socket.on('open', () => {
    const expires = Date.now() + 30_000;
    socket.say({ op: 'auth', args: [account.key, expires, sign(account, `GET/realtime${expires}`)] });
  });
  socket.on('message', (text) => {
    const message = JSON.parse(text);
    if (message.success !== false) return onMessage(message, socket);
    record('stream refused', account.id, { server, retCode: message.ret_code });
    return socket.close();
  });
  socket.on('error', () => {});
  socket.on('close', (status, reason) => {
    clearInterval(pings);
    onClose({ status, reason: `${reason}` });
  });
}

function follow(account, server) {
  const number = ++connections;
  connect(account, server, 'private', (message, socket) => {
    if (message.op === 'auth') socket.say({ op: 'subscribe', args: ['order', 'execution'] });
    else if (message.op === 'subscribe' || message.topic) record('stream', account.id, message, number);
  }, (closed) => {
    record('stream', account.id, { closed }, number);
    setTimeout(follow, 200, account, server);
  });
}

async function bySignedRequest(account, server, verb, fields) {
  const [timestamp, reads] = [`${Date.now()}`, verb === 'realtime'];
  const payload = reads ? `${new URLSearchParams(fields)}` : JSON.stringify(fields);
  const headers = { 'X-BAPI-API-KEY': account.key, 'X-BAPI-TIMESTAMP': timestamp, 'X-BAPI-RECV-WINDOW': '5000',
    'X-BAPI-SIGN': sign(account, `${timestamp}${account.key}5000${payload}`), 'Content-Type': 'application/json' };
  const sendTo = async (target) => {
    const answer = await fetch(`http://${servers[target]}/v5/order/${verb}${reads ? `?${payload}` : ''}`, reads ? { headers } : { headers, method: 'POST', body: payload });
    const text = await answer.text();
    return { status: answer.status, ...(text.startsWith('{') ? JSON.parse(text) : { text }) };
  };
  const first = await sendTo(server);
  if (!reads && isDefinite(first) && !random(5)) {
    sleep(random(4000)).then(() => sendTo(random(2))).then((again) => record('replay', account.id, { verb, serial: Number(fields.orderLinkId?.split('-')[1]), first: first.retCode, ...again }), () => {});
  }
  return first;
}

async function byWebSocket(account, server, verb, fields) {
  const socket = await (account.sockets[server] ??= new Promise((resolve, reject) => {
    const waiting = new Map();
    connect(account, server, 'trade', (message, opened) => {
      if (message.op !== 'auth') waiting.get(message.reqId)?.({ ...message, result: message.data });
      else if (message.retCode) opened.close();
      else resolve(Object.assign(opened, { waiting }));
    }, (closed) => {
      account.sockets[server] = null;
      waiting.forEach((answer) => answer({ closed }));
      reject(new Error('closed'));
    });
  }));
  const reqId = `${socket.waiting.size}`;
  socket.say({ op: `order.${verb}`, reqId, header: { 'X-BAPI-TIMESTAMP': `${Date.now()}`, 'X-BAPI-RECV-WINDOW': '5000' }, args: [fields] });
  return new Promise((resolve) => socket.waiting.set(reqId, resolve));
}

function byCcxt(account, server, verb, fields) {
  const urls = { api: { private: `http://${servers[server]}` } };
  account.sockets[server] ??= new ccxt.bybit({ apiKey: account.key, secret: account.secret, enableRateLimit: false, urls });
  return account.sockets[server][`private_post_v5_order_${verb}`](fields)
    .catch((error) => ({ thrown: error.name, ...JSON.parse(error.message.match(/\{"retCode.*\}/)?.[0] ?? '{}') }));
}

async function ask(account, server, verb, order, fields) {
  const sent = now();
  const asked = (verb === 'realtime' ? bySignedRequest : account.way)(account, server, verb, { ...BOOK, orderLinkId: `order-${order}`, ...fields });
  account.underWay++;
  const answer = await Promise.race([asked.catch((error) => ({ failure: `${error.cause ?? error}` })), sleep(LONGEST_WAIT_MS, { failure: 'silence' })]);
  account.underWay--;
  record('answer', account.id, { sent, server, verb, serial: order, ...answer });
  return answer;
}

/** Sends it until some copy has a definite answer. One time in twenty, both servers get it at once. */
async function insist(account, verb, order, fields) {
  let settled = null;
  while (!settled) {
    const { server } = account;
    const copies = (random(20) ? [server] : [server, 1 - server]).map(async (each) => {
      if (isDefinite(await ask(account, each, verb, order, fields))) settled ??= { server: each };
    });
    await Promise.race([Promise.all(copies), sleep(PATIENCE_MS)]);
    if (settled) break;
    account.server = 1 - server;
    await sleep(100);
  }
  return settled.server;
}

async function liveThrough(account, order) {
  account.orders++;
  let server = await insist(account, 'create', order, { side: 'Buy', orderType: 'Limit', qty: `${order}`, price: PRICES[random(3)] });
  if (!random(3)) server = await insist(account, 'amend', order, { price: '99.98' });
  if (!random(3)) server = await insist(account, 'cancel', order, {});
  if (!random(3)) await ask(account, server, 'realtime', order, {});
  account.orders--;
}

const accounts = logins.map((login, place) => {
  const [id, key, secret] = login.split(':');
  return { id: Number(id), key, secret, server: place % 2, orders: 0, underWay: 0, sockets: [], way: [bySignedRequest, byWebSocket, byCcxt][place] };
});
accounts.forEach(async (account) => {
  servers.forEach((_, server) => follow(account, server));
  for (await sleep(2000); trading; await sleep(random(2000) / ORDERS_PER_SECOND)) {
    if (account.orders < MOST_UNDER_WAY) liveThrough(account, serial += KINDS_OF_CLIENT);
  }
});
console.log('done');
await once(process.stdin.resume(), 'end');
trading = false;
for (let tenths = 0; tenths < 600 && accounts.some((account) => account.orders + account.underWay); tenths++) await sleep(100);
for (const account of accounts) await bySignedRequest(account, account.server, 'cancel-all', BOOK);
await sleep(2500);
console.log('done');
process.exit(0);
