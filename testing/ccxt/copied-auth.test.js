// Whoever has seen a WebSocket's auth must not be able to use it again. This is an open bug, X32.
import assert from 'node:assert/strict';
import { newReader, play, tradeSocket } from './scenes.js';
import { url } from './venue.js';

await play(async function aCopiedAuthIsRefused() {
  const [reader, expires] = [await newReader(11), Date.now() + 59_000];
  assert.equal((await tradeSocket(reader, url, expires)).auth.retCode, 0);
  const copy = await tradeSocket(reader, url, expires);
  assert.ok(copy.auth.retCode !== 0 && Date.now() < expires);
});
