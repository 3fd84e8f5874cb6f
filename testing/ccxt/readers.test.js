// However many keys read, they share the server's connections to the venue, and each sees only its own account.
import assert from 'node:assert/strict';
import { newReader, newTrader, play } from './scenes.js';
import { eventually, meridian, patiently } from './venue.js';

await play(async function readersShareAConnection() {
  const accounts = [661, 662, 663, 664, 665, 666];
  const readers = [];
  for (const account of accounts) {
    await newTrader(account);
    await meridian(`deposit ${account} ${account} USD --reference more-for-${account}`);
    readers.push(await newReader(account));
  }
  const dollars = (reader) => patiently(() => reader.fetchBalance()).then(({ USD }) => USD.total - 1_000_000);
  await eventually(async () => assert.deepEqual(await Promise.all(readers.map(dollars)), accounts));
  assert.ok(Number(await meridian('gauge queries_clients')) < accounts.length);
});
