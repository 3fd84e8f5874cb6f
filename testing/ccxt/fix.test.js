// An order that a FIX engine replaces has its new ClOrdID in all that the released ccxt sees.
import assert from 'node:assert/strict';
import { connect as openSocket } from 'node:net';
import { connect, createKey, eventually, meridian } from './venue.js';

const SYMBOL = 'BTC/USD';
const [alice, bob] = [await connect(await createKey(11, 'trade')), await connect(await createKey(12, 'trade'))];
for (const exchange of [alice, bob]) {
  Object.assign(exchange.options, { maxRetriesOnFailure: 8, maxRetriesOnFailureDelay: 500, recvWindow: 30_000 });
}
const [host, port, password] = (await meridian('fix-login 11')).split(' ');
const socket = openSocket(Number(port), host);
let heard = '';
let msgSeqNum = 0;
socket.on('data', (bytes) => (heard += bytes.toString().replaceAll('\x01', '|')));

/** @param {string} type @param {string} fields @param {RegExp} answer @returns {Promise<void>} */
async function send(type, fields, answer) {
  const time = new Date().toISOString().replace(/[-Z]/g, '').replace('T', '-');
  const body = `35=${type}|49=ALICE|56=MERIDIAN-ORDERS|34=${++msgSeqNum}|52=${time}|${fields}|`;
  const summed = `8=FIX.4.4|9=${body.length}|${body}`.replaceAll('|', '\x01');
  const sum = Buffer.from(summed).reduce((total, byte) => total + byte) % 256;
  socket.write(`${summed}10=${String(sum).padStart(3, '0')}\x01`);
  await eventually(() => assert.match(heard, answer));
}

for (const method of ['watchMyTrades', 'watchOrders']) alice[method]().catch(() => {});
await send('A', `98=0|108=300|553=11|554=${password}`, /35=A/);
const TERMS = '55=BTC-USD|54=1|40=2|59=1|44=60000';
let replaces = -1;
// On a busy machine an order can miss its deadline.
do await send('D', `11=name-${++replaces}|${TERMS}|38=0.1`, new RegExp(`\\|11=name-${replaces}\\|.*\\|150=(0|8.*DeadlinePassed)`));
while (!heard.includes('|150=0|') && replaces < 2);
assert.ok(heard.includes('|150=0|'), 'three orders in a row missed their deadline');
const firstName = `name-${replaces}`;

/** @returns {Promise<string>} the new name */
async function replace() {
  const name = `name-${++replaces}`;
  await send('G', `11=${name}|41=name-${replaces - 1}|${TERMS}|38=0.${1 + (replaces % 2)}`, new RegExp(`\\|11=${name}\\|`));
  return name;
}

// It is not known when the subscription has begun.
await eventually(async () => {
  await replace();
  assert.ok(alice.orders.length > 0);
});
const names = [];
for (let fills = 1; fills <= 2; fills++) {
  names.push(await replace());
  await eventually(() => assert.equal(alice.orders[0].clientOrderId, names.at(-1)));
  await bob.createOrder(SYMBOL, 'limit', 'sell', 0.01, 60_000);
  await eventually(() => assert.equal(alice.myTrades.length, fills));
}
const { id } = alice.orders[0];
assert.deepEqual([...alice.myTrades].map((fill) => fill.info.orderLinkId), names);
assert.equal((await alice.fetchOpenOrder(id, SYMBOL)).clientOrderId, names[1]);
assert.equal((await alice.cancelOrder(undefined, SYMBOL, { orderLinkId: firstName })).id, id);
assert.deepEqual((await alice.fetchOrderTrades(id, SYMBOL)).map((fill) => fill.info.orderLinkId), names);
assert.equal((await alice.fetchCanceledOrders(SYMBOL)).find((order) => order.id === id).clientOrderId, names[1]);
process.exit(0);
