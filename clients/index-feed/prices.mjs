#!/usr/bin/env node
// Prints prices from outside exchanges, for 'meridian price-feed'. See docs/price-feeds.md.
import { createRequire } from 'node:module';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';

const USAGE = 'usage: node prices.mjs [--via URL] BOOK=SOURCE:MARKET[,SOURCE:MARKET]...   such as BTC-PERP=kraken:BTC/USD';
const ROUND_MILLIS = 1_000;
const FRESH_MILLIS = 3_000;

/** @typedef {{source: string, market: string, price: number, seenAt: number}} Quote */
/** @typedef {{symbol: string, quotes: Quote[]}} Book */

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

/** Prints the median, unless half of the book's sources are silent. @param {Book} book */
function report({ symbol, quotes }) {
  const prices = quotes.filter(({ seenAt }) => Date.now() - seenAt <= FRESH_MILLIS).map(({ price }) => price).sort((a, b) => a - b);
  if (2 * prices.length > quotes.length) {
    console.log(symbol, (prices[(prices.length - 1) >> 1] + prices[prices.length >> 1]) / 2, Date.now());
  }
}

/** @param {object} exchange ccxt's @param {Book[]} books */
async function askOnce(exchange, books) {
  const quotes = books.flatMap((book) => book.quotes).filter(({ source }) => source === exchange.id);
  await exchange.loadMarkets(!exchange.markets);
  const markets = [...new Set(quotes.map(({ market }) => market))];
  const listed = markets.filter((market) => exchange.markets[market]);
  const all = listed.length > 1 && exchange.has.fetchTickers ? await exchange.fetchTickers(listed) : {};
  const outcomes = await Promise.allSettled(
    markets.map(async (market) => {
      const price = middle(all[market]) || middle(await exchange.fetchTicker(market));
      if (!price) throw new Error(`${market} has no bid and ask`);
      const heard = quotes.filter((quote) => quote.market === market);
      heard.forEach((quote) => Object.assign(quote, { price, seenAt: Date.now() }));
      books.filter((book) => book.quotes.some((quote) => heard.includes(quote))).forEach(report);
    }),
  );
  return outcomes.find(({ status }) => status === 'rejected')?.reason;
}

/** Says when a source's trouble begins and ends, and never gives up. @param {object} exchange @param {Book[]} books @returns {Promise<never>} */
async function follow(exchange, books) {
  for (let trouble = ''; ; ) {
    const [failure] = await Promise.all([askOnce(exchange, books).catch((error) => error), sleep(ROUND_MILLIS)]);
    const now = failure ? failure.constructor.name : '';
    if (now !== trouble) console.error(`prices: ${exchange.id}: ${failure ? failure.message.slice(0, 200) : 'it answers again'}`);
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
const exchanges = [...new Set(books.flatMap(({ quotes }) => quotes.map(({ source }) => source)))].map((source) => {
  if (!ccxt.exchanges.includes(source)) fail(`ccxt has no exchange '${source}'`);
  const exchange = new ccxt[source]({ timeout: FRESH_MILLIS });
  if (values.via) exchange.urls.api = redirected(exchange.urls.api, values.via.replace(/\/$/, ''));
  return exchange;
});
process.stdout.on('error', () => process.exit(1));
await Promise.all(exchanges.map((exchange) => follow(exchange, books)));
