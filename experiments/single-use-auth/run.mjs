// Would stock ccxt bear a server that takes each auth once for each path? Two clients with one key start together, 200 times.
// After 'npm ci' in testing/ccxt, run: node experiments/single-use-auth/run.mjs
import { once } from 'node:events';
import ccxt from '../../testing/ccxt/node_modules/ccxt/js/ccxt.js';
import { WebSocketServer } from '../../testing/ccxt/node_modules/ws/wrapper.mjs';

const STARTS = 200;
const used = new Set();
const server = new WebSocketServer({ host: '127.0.0.1', port: 0 });
server.on('connection', (socket, request) =>
  socket.on('message', (text) => {
    const auth = request.url + JSON.parse(text).args[2];
    socket.send(JSON.stringify({ op: 'auth', success: !used.has(auth), ret_msg: used.has(auth) ? 'used' : '' }));
    used.add(auth);
  }),
);
await once(server, 'listening');

let failed = 0;
for (let start = 0; start < STARTS; start++) {
  const clients = [0, 1].map(() => new ccxt.pro.bybit({ apiKey: 'key', secret: 'secret' }));
  await Promise.all(clients.map((client) => client.loadHttpProxyAgent()));
  const outcomes = await Promise.allSettled(clients.map((client) => client.authenticate(`ws://127.0.0.1:${server.address().port}/v5/private`)));
  failed += outcomes.some(({ status }) => status === 'rejected');
  await Promise.all(clients.map((client) => client.close()));
}
console.log(`An honest client was refused in ${failed} of ${STARTS} starts.`);
process.exit(0);
