// The released ccxt reads and watches the markets of an example venue.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import ccxt from 'ccxt';
import WebSocket from 'ws';
import { eventually, meridian, url } from './venue.js';

const ws = url.replace('http', 'ws');
const exchange = new ccxt.pro.bybit({
  urls: { api: { public: url, ws: { public: { spot: `${ws}/v5/public/spot`, linear: `${ws}/v5/public/linear` } } } },
  options: { maxRetriesOnFailure: 120, maxRetriesOnFailureDelay: 500 },
});
await exchange.loadHttpProxyAgent(); // ccxt needs it for a WebSocket without TLS.

const levels = (book) => [book.bids, book.asks].map((side) => Array.from(side, (level) => level.slice(0, 2)));
const brief = (trades) => Array.from(trades, (trade) => [trade.side, trade.price, trade.amount]);

async function markets() {
  assert.deepEqual(Object.keys(await exchange.loadMarkets()).sort(), ['BTC/USD', 'BTC/USD:USD', 'ETH/USD', 'ETH/USD:USD']);
  const { swap, linear, active, precision, taker } = exchange.market('ETH/USD:USD');
  assert.deepEqual([swap, linear, active, precision.amount, precision.price, taker], [true, true, true, 0.001, 0.01, 0.0005]);
  assert.ok(Math.abs((await exchange.fetchTime()) - Date.now()) < 60_000);
}

async function trading(symbol, book) {
  assert.deepEqual((await exchange.fetchOrderBook(symbol, 2)).asks, [[3001.5, 1], [3003, 2]]);
  const firstTrades = exchange.watchTrades(symbol);
  const watched = await exchange.watchOrderBook(symbol);
  await meridian(`order buy 1.5 ${book}`);
  await meridian(`order sell 0.25 ${book}`);

  const expected = [['buy', 3001.5, 1], ['buy', 3003, 0.5], ['sell', 2998.5, 0.25]];
  await firstTrades;
  await eventually(async () => {
    assert.deepEqual(brief(exchange.trades[symbol]), expected);
    assert.deepEqual(brief(await exchange.fetchTrades(symbol)), expected);
    assert.deepEqual(levels(watched), levels(await exchange.fetchOrderBook(symbol)));
    assert.deepEqual(levels(watched)[1][0], [3003, 1.5]);
    for (const t of [await exchange.fetchTicker(symbol), (await exchange.fetchTickers([symbol]))[symbol]]) {
      assert.deepEqual(
        [t.bid, t.bidVolume, t.ask, t.open, t.high, t.low, t.last, t.baseVolume, t.quoteVolume],
        [2998.5, 0.75, 3003, 3001.5, 3003, 2998.5, 2998.5, 1.75, 5252.625],
      );
    }
  });
  assert.equal((await exchange.watchTicker(symbol)).last, 2998.5);

  for (const timeframe of Object.keys(exchange.timeframes)) {
    const candles = await exchange.fetchOHLCV(symbol, timeframe);
    const volume = candles.reduce((sum, candle) => sum + candle[5], 0);
    assert.deepEqual([candles[0][1], candles.at(-1)[4], volume], [3001.5, 2998.5, 1.75], timeframe);
  }
  const [[hour]] = await exchange.fetchOHLCV(symbol, '1h');
  assert.equal(hour, Math.floor(exchange.trades[symbol][0].timestamp / 3_600_000) * 3_600_000);
  // A limit counts candles, and not periods.
  assert.deepEqual((await exchange.fetchOHLCV(symbol, '1h', hour - 86_400_000, 1)).map(([time]) => time), [hour]);
  assert.deepEqual(await exchange.fetchOHLCV(symbol, '1h', hour - 7_200_000, 3, { until: hour - 1 }), []);
}

async function funding() {
  await meridian('list-instrument SOL.2-PERP --price 100 --tick 0.01 --lot 0.1 --funding-interval-s 1');
  const symbol = 'SOL.2/USD:USD';
  await eventually(async () => {
    await exchange.loadMarkets(true);
    const rates = await exchange.fetchFundingRateHistory(symbol);
    // On an empty book only the interest is paid, which is 0.01% in eight hours.
    assert.ok(rates.length > 1 && rates.every(({ fundingRate }) => fundingRate >= 0 && fundingRate < 1e-8));
    const now = await exchange.fetchFundingRate(symbol);
    assert.ok(now.fundingRate > 1e-9 && Math.abs(now.markPrice - 100) < 5 && Math.abs(now.fundingTimestamp - Date.now()) < 60_000);
  });
  assert.deepEqual(levels(await exchange.watchOrderBook(symbol)), [[], []]);
}

async function mistakes() {
  const book = `${url}/v5/market/orderbook?category=spot&symbol=`;
  for (const [query, reason] of [['ETH-PERP', /no such symbol/], ["'--", /no such symbol/], ['ETH-USD&limit=-1', /whole number/], ['%zz', /escape/]]) {
    const answer = await (await fetch(book + query)).json();
    assert.equal(answer.retCode, 10001);
    assert.match(answer.retMsg, reason);
  }
  const order = await fetch(`${url}/v5/order/create`, { method: 'POST', body: '{}' });
  assert.match((await order.json()).retMsg, /needs the headers/);

  const socket = new WebSocket(`${ws}/v5/public/spot`);
  await once(socket, 'open');
  for (const [text, reason] of [['{', /not JSON/], ['[]', /with an op/], ['{"op":"subscribe","args":[7]}', /a topic is/]]) {
    socket.send(text);
    assert.match(JSON.parse((await once(socket, 'message'))[0]).ret_msg, reason);
  }
  socket.send('x'.repeat(20_000));
  await once(socket, 'close');

  // More than an address may hold at once, so one that were still counted would lock it out.
  for (let count = 0; count < 120; count++) {
    await eventually(async () => {
      const another = new WebSocket(`${ws}/v5/public/spot`);
      await once(another, 'open');
      another.terminate();
    });
  }
}

async function faults() {
  exchange.options.maxRetriesOnFailure = 0;
  const watched = exchange.orderbooks['ETH/USD'];
  await meridian('kill history-1');
  await meridian('kill frontend-1');
  await meridian('order buy 0.5 ETH-USD');
  await eventually(async () => {
    exchange.watchOrderBook('ETH/USD').catch(() => {});
    assert.deepEqual(levels(watched)[1][0], [3003, 1]);
  });
  await eventually(() => assert.rejects(exchange.fetchTrades('ETH/USD'), /history is not up to date/));
  await eventually(async () => assert.equal((await exchange.fetchTicker('ETH/USD')).last, 3003));

  const ended = assert.rejects(exchange.watchTrades('BTC/USD'), ccxt.NetworkError);
  await meridian('kill frontend-2');
  await ended;
  await assert.rejects(exchange.fetchOrderBook('ETH/USD'), ccxt.ExchangeNotAvailable);
}

async function flood() {
  const socket = new WebSocket(`${ws}/v5/public/spot`);
  await once(socket, 'open');
  for (let count = 0; count < 3_000; count++) socket.send('{"op":"ping"}');
  assert.match(String((await once(socket, 'close'))[1]), /120 requests a second/);
}

await markets();
await trading('ETH/USD:USD', 'ETH-PERP');
await trading('ETH/USD', 'ETH-USD');
await funding();
await mistakes();
await faults();
await flood();
process.exit(0);
