// Two orders must make two orders, even if they are alike and signed in one millisecond. This is an open bug, X17.
import assert from 'node:assert/strict';
import { newTrader, play } from './scenes.js';

await play(async function likeOrdersBothCount() {
  const [trader, now] = [await newTrader(501), Date.now()];
  trader.nonce = () => now;
  trader.options.recvWindow = 60_000;
  const bid = () => trader.createOrder('BTC/USD', 'limit', 'buy', 0.01, 59_000);
  assert.notEqual((await bid()).id, (await bid()).id);
});
