// An account whose open orders take several of the venue's answers to list, with stops at the front.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import WebSocket from 'ws';
import { admittedSocket, authArgs, newReader, newSpot, newTrader, play } from './scenes.js';
import { eventually, patiently, url } from './venue.js';

const BOOK = { category: 'spot', symbol: 'LONG-USD' };
const maker = await newTrader(801);
await newSpot('LONG', 801, maker);
const ask = await admittedSocket(maker);

/** @param {string} name @param {number} count @param {object} terms @returns {Promise<string[]>} their tags, sorted */
async function rest(name, count, terms) {
  const tags = Array.from({ length: count }, (unused, number) => `${name}-${number}`);
  for (const orderLinkId of tags) {
    await eventually(async () => {
      const answer = await ask('order.create', { ...BOOK, side: 'Buy', orderType: 'Limit', qty: 1, price: 10, orderLinkId, ...terms });
      assert.ok([0, 110072].includes(answer.retCode), answer.retMsg);
    });
  }
  return tags.sort();
}

async function openTags() {
  const tags = [];
  let cursor = '';
  do {
    const { result } = await patiently(() => maker.privateGetV5OrderRealtime({ ...BOOK, ...(cursor && { cursor }) }));
    tags.push(...result.list.map((order) => order.orderLinkId));
    cursor = decodeURIComponent(result.nextPageCursor);
  } while (cursor);
  return tags.sort();
}

/** @returns {Promise<string[]>} which grows by the tag of each order that is cancelled */
async function watchCancels() {
  const reader = await newReader(801);
  const socket = new WebSocket(`${url.replace('http', 'ws')}/v5/private`);
  const [answers, cancelled] = [[], []];
  socket.on('message', (text) => {
    const { op, success, data = [] } = JSON.parse(text);
    if (op) answers.push(success);
    cancelled.push(...data.filter((order) => order.orderStatus === 'Cancelled').map((order) => order.orderLinkId));
  });
  await once(socket, 'open');
  socket.send(JSON.stringify({ op: 'auth', args: authArgs(reader, Date.now() + 59_000) }));
  socket.send(JSON.stringify({ op: 'subscribe', args: ['order'] }));
  await eventually(() => assert.deepEqual(answers, [true, true]));
  return cancelled;
}

async function everyOrderIsListedStreamedAndCancelledAndTheStopsStay() {
  const stops = await rest('stop', 200, { triggerPrice: 11, triggerDirection: 1 });
  const plain = await rest('plain', 1_500, {});
  assert.deepEqual(await openTags(), [...plain, ...stops]);
  const streams = [await watchCancels(), await watchCancels()];

  await Promise.all([1, 2].map((program) => patiently(() => maker.privatePostV5OrderCancelAll(program === 1 ? BOOK : { ...BOOK, orderFilter: 'Order' }))));

  assert.deepEqual(await openTags(), stops);
  for (const cancelled of streams) await eventually(() => assert.deepEqual([...cancelled].sort(), plain));
}

await play(everyOrderIsListedStreamedAndCancelledAndTheStopsStay);
