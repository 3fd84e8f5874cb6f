// Times trades on their way to many subscribers, and requests meanwhile. Run it beside 'meridian up --traders':
//   node testing/ccxt/audience.js URL SUBSCRIBERS     where 'meridian web' allows one address that many connections and requests
import { once } from 'node:events';
import { setTimeout as sleep } from 'node:timers/promises';
import WebSocket from 'ws';

const [url, subscribers] = process.argv.slice(2);
const sockets = [];
const trades = [];
const requests = [];
for (let count = 0; count < subscribers; count++) {
  const socket = new WebSocket(`${url.replace('http', 'ws')}/v5/public/spot`);
  await once(socket, 'open');
  sockets.push(socket);
  socket.on('close', (status, reason) => console.log(`closed: ${status} ${reason}`));
  if (count % 100 === 0) {
    socket.on('message', (text) => {
      const { topic, data } = JSON.parse(text);
      if (topic?.startsWith('publicTrade')) trades.push(...data.map((trade) => Date.now() - trade.T));
    });
  }
}
sockets.forEach((socket) => socket.send(JSON.stringify({ op: 'subscribe', args: ['publicTrade.BTC-USD', 'orderbook.50.BTC-USD'] })));
await sleep(5_000);
trades.length = 0;
for (const end = Date.now() + 15_000; Date.now() < end; await sleep(10)) {
  const start = performance.now();
  await (await fetch(`${url}/v5/market/orderbook?category=spot&symbol=BTC-USD`)).json();
  requests.push(performance.now() - start);
}
for (const [name, millis] of Object.entries({ trades, requests })) {
  const at = (share) => millis.sort((a, b) => a - b)[Math.floor(share * millis.length)].toFixed(1);
  console.log(`${subscribers} subscribers, ${name}: p50 ${at(0.5)}, p99 ${at(0.99)} ms`);
}
process.exit(0);
