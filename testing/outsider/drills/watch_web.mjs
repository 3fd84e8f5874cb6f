// Follows BTC-USD on 'meridian web', by stream and by request, and prints a line of JSON for all that it gets. It judges nothing.
import { createRequire } from 'node:module';
import { setTimeout as sleep } from 'node:timers/promises';

const WebSocket = createRequire(`${process.cwd()}/testing/ccxt/`)('ws');
const url = process.argv[2];
const print = (kind, body) => console.log(JSON.stringify({ kind, at: Date.now(), body }));

function follow() {
  const socket = new WebSocket(`${url.replace('http', 'ws')}/v5/public/spot`);
  socket.on('open', () => socket.send(JSON.stringify({ op: 'subscribe', args: ['publicTrade.BTC-USD', 'orderbook.1000.BTC-USD'] })));
  socket.on('message', (text) => {
    print('message', JSON.parse(text));
    if (JSON.parse(text).success === false) socket.close();
  });
  socket.on('error', () => {});
  const pings = setInterval(() => socket.readyState === WebSocket.OPEN && socket.send('{"op":"ping"}'), 10_000);
  socket.on('close', (status, reason) => {
    print('closed', `${status} ${reason}`);
    clearInterval(pings);
    setTimeout(follow, 200);
  });
}

follow();
for (; ; await sleep(100)) {
  const answer = await fetch(`${url}/v5/market/orderbook?category=spot&symbol=BTC-USD&limit=1000`).catch(() => null);
  print(answer?.ok ? 'book' : 'refused', answer?.ok ? (await answer.json()).result : await answer?.text());
}
