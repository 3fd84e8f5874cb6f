#!/usr/bin/env node
// Prints prices from outside exchanges, for 'meridian price-feed'. See docs/price-feeds.md.
import { AsyncLocalStorage } from 'node:async_hooks';
import { createRequire } from 'node:module';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';

const USAGE = 'usage: node prices.mjs [--via URL] BOOK=SOURCE:MARKET[,SOURCE:MARKET]...   such as BTC-PERP=kraken:BTC/USD';
const ROUND_MILLIS = 1_000;
/** A source that has not answered for so long is silent. */
const SILENCE_MILLIS = 3_000;
/** 'meridian price-feed' drops a price after a second, and the pipe takes some of that. */
const FRESH_MILLIS = 900;
const LISTING_MILLIS = 30_000;
const LONGEST_REST_MILLIS = 30_000;

/** @typedef {{source: string, market: string, price: number, seenAt: number}} Quote */
/** @typedef {{symbol: string, quotes: Quote[]}} Book */
/** @typedef {{name: string, books: Book[], quotes: Quote[], failure?: Error, restMillis: number, dueAt: number}} Market One with a rest is asked alone. */
/** @typedef {{exchange: object, markets: Market[], answeredAt: number}} Source */

/** The question for prices that is under way. ccxt may queue it for its rate limit, so only the request itself knows when it has left. */
const question = new AsyncLocalStorage();

/** @param {string} message @returns {never} */
function fail(message) {
  console.error(`prices: ${message}`);
  process.exit(2);
}

/** From the directory in which it is run, since a release's own may be read-only. */
function loadCcxt() {
  try {
    return createRequire(`${process.cwd()}/`)('ccxt');
  } catch {
    return fail("it needs ccxt: run 'npm install ccxt' in this directory");
  }
}

/** @param {string} text @returns {Book} */
function parseBook(text) {
  const [, symbol, list] = /^([^=\s]+)=(.+)$/.exec(text) ?? fail(USAGE);
  const quotes = [...new Set(list.split(','))].map((each) => {
    const [, source, market] = /^(\w+):(\S+)$/.exec(each) ?? fail(`'${each}' is not SOURCE:MARKET\n${USAGE}`);
    return { source, market, price: 0, seenAt: 0 };
  });
  return { symbol, quotes };
}

/** @param {string | object} urls @param {string} origin @returns {string | object} */
const redirected = (urls, origin) =>
  typeof urls === 'string'
    ? urls.replace(/^\w+:\/\/[^/]+/, origin)
    : Object.fromEntries(Object.entries(urls ?? {}).map(([name, url]) => [name, redirected(url, origin)]));

/** A last trade can be hours old, so only a book with both sides counts. @param {{bid?: number, ask?: number} | undefined} ticker */
const middle = (ticker) => (ticker?.bid > 0 && ticker.ask >= ticker.bid ? (ticker.bid + ticker.ask) / 2 : 0);

/** Prints the median, with the time of the older quote in it, unless that is old or half of the book's sources are silent. @param {Book} book */
function report({ symbol, quotes }) {
  const heard = quotes.filter(({ seenAt }) => Date.now() - seenAt <= SILENCE_MILLIS).sort((a, b) => a.price - b.price);
  if (2 * heard.length > quotes.length) {
    const [low, high] = [(heard.length - 1) >> 1, heard.length >> 1].map((place) => heard[place].price);
    const newestAt = (price) => Math.max(...heard.filter((quote) => quote.price === price).map(({ seenAt }) => seenAt));
    const seenAt = Math.min(newestAt(low), newestAt(high));
    if (Date.now() - seenAt <= FRESH_MILLIS) console.log(symbol, (low + high) / 2, seenAt);
  }
}

/** ccxt's own timeout ends with an answer's headers. This one covers its body too. @param {string} id @returns {object} */
function connect(id) {
  const exchange = new ccxt[id]({ timeout: SILENCE_MILLIS });
  if (values.via) exchange.urls.api = redirected(exchange.urls.api, values.via.replace(/\/$/, ''));
  const send = exchange.fetch.bind(exchange);
  exchange.fetch = (...request) => {
    const asked = question.getStore();
    if (asked) asked.sentAt ??= Date.now();
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => reject(new ccxt.RequestTimeout('its answer has stalled')), asked ? SILENCE_MILLIS : LISTING_MILLIS);
      send(...request).then(resolve, reject).finally(() => clearTimeout(timer));
    });
  };
  return exchange;
}

/** A price is as old as the request for it may be. @param {Source} source @param {Market} market @param {number} price @param {number} seenAt */
function onPrice(source, market, price, seenAt) {
  source.answeredAt = Date.now();
  const failure = Date.now() - seenAt > FRESH_MILLIS ? new RangeError(`its answers take over ${FRESH_MILLIS} ms, so its prices are too old`) : undefined;
  Object.assign(market, { failure, restMillis: 0, dueAt: 0 });
  market.quotes.forEach((quote) => Object.assign(quote, { price, seenAt }));
  market.books.forEach(report);
}

/** One that fails while the exchange answers for others rests, so that it does not use up the rate limit. @param {Source} source @param {Market} market @param {Error} failure */
function onFailure(source, market, failure) {
  const isAlone = source.markets.length > 1 && Date.now() - source.answeredAt < 2 * SILENCE_MILLIS;
  const restMillis = isAlone ? Math.min(LONGEST_REST_MILLIS, 2 * market.restMillis || ROUND_MILLIS / 2) : 0;
  Object.assign(market, { failure, restMillis, dueAt: Date.now() + restMillis });
}

/** An exchange may refuse a joint request for one market in it, which halving then finds. @param {Source} source @param {Market[]} markets @returns {Promise<void>} */
async function ask(source, markets) {
  const { exchange } = source;
  const names = markets.map(({ name }) => name);
  const asked = {};
  try {
    const tickers = await question.run(asked, async () => (names.length > 1 ? exchange.fetchTickers(names) : { [names[0]]: await exchange.fetchTicker(names[0]) }));
    const lacking = markets.filter(({ name }) => !middle(tickers[name]));
    markets.filter((market) => !lacking.includes(market)).forEach((market) => onPrice(source, market, middle(tickers[market.name]), asked.sentAt));
    if (names.length === 1 && lacking.length > 0) throw new Error(`${names[0]} has no bid and ask`);
    await Promise.all(lacking.map((market) => ask(source, [market])));
  } catch (failure) {
    if (markets.length === 1) return onFailure(source, markets[0], failure);
    if ([ccxt.RequestTimeout, ccxt.RateLimitExceeded, ccxt.DDoSProtection].some((kind) => failure instanceof kind)) {
      return markets.forEach((market) => Object.assign(market, { failure }));
    }
    await Promise.all([markets.slice(0, markets.length >> 1), markets.slice(markets.length >> 1)].map((half) => ask(source, half)));
  }
}

/** Markets of one kind can be asked for together. @param {Source} source @returns {Promise<void>} */
async function askOnce(source) {
  const groups = new Map();
  for (const market of source.markets.filter(({ dueAt }) => dueAt <= Date.now())) {
    const listed = source.exchange.markets[market.name];
    if (market.restMillis > 0) {
      market.dueAt = Infinity;
      ask(source, [market]); // The others do not wait for it.
    } else {
      const kind = listed && source.exchange.has.fetchTickers ? `${listed.type} ${listed.linear}` : market;
      groups.set(kind, [...(groups.get(kind) ?? []), market]);
    }
  }
  await Promise.all([...groups.values()].map((markets) => ask(source, markets)));
}

/** On a connection of its own, since ccxt holds up every question while it reads the list. @param {string} id @returns {Promise<object>} */
async function listMarkets(id) {
  const exchange = connect(id);
  await exchange.loadMarkets();
  return exchange;
}

/** A market that fails may have been listed anew. If the list cannot be read, the old one stays. @param {Source} source @returns {Promise<never>} */
async function followListings(source) {
  for (;;) {
    await sleep(LISTING_MILLIS);
    if (source.exchange && source.markets.some(({ failure }) => failure)) source.exchange = await listMarkets(source.exchange.id).catch(() => source.exchange);
  }
}

/** Says when a source's trouble begins and ends, and never gives up. @param {string} id @returns {Promise<never>} */
async function follow(id) {
  const own = books.flatMap((book) => book.quotes).filter(({ source }) => source === id);
  const markets = [...new Set(own.map(({ market }) => market))].map((name) => {
    const quotes = own.filter(({ market }) => market === name);
    return { name, quotes, books: books.filter((book) => book.quotes.some((quote) => quotes.includes(quote))), restMillis: 0, dueAt: 0 };
  });
  const source = { markets, answeredAt: 0 };
  const round = async () => {
    source.exchange ??= await listMarkets(id);
    await askOnce(source);
    return markets.find(({ failure }) => failure)?.failure;
  };
  followListings(source);
  for (let trouble = ''; ; ) {
    const [failure] = await Promise.all([round().catch((error) => error), sleep(ROUND_MILLIS)]);
    const now = failure ? failure.constructor.name : '';
    if (now !== trouble) console.error(`prices: ${id}: ${failure ? failure.message.slice(0, 200) : 'it answers again'}`);
    trouble = now;
  }
}

/** @returns {{values: {via?: string}, positionals: string[]}} */
function readArguments() {
  try {
    return parseArgs({ options: { via: { type: 'string' } }, allowPositionals: true });
  } catch {
    return fail(USAGE);
  }
}

const { values, positionals } = readArguments();
const books = positionals.length > 0 ? positionals.map(parseBook) : fail(USAGE);
const ccxt = loadCcxt();
const ids = [...new Set(books.flatMap(({ quotes }) => quotes.map(({ source }) => source)))];
ids.filter((id) => !ccxt.exchanges.includes(id)).forEach((id) => fail(`ccxt has no exchange '${id}'`));
process.stdout.on('error', () => process.exit(1));
await Promise.all(ids.map(follow));
