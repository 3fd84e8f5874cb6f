import {byId, count, row, setRows, setText, timeOfDay} from './dom.js';

const LISTING_INTERVAL_MS = 10_000;
const COMPARING_INTERVAL_MS = 5000;
const TRADES_KEPT = 20;

let listedAt = -Infinity;
let compared = {at: -Infinity};

/** One book's prices must never stand under another's name. */
export function offerBooks() {
  byId('instrument').addEventListener('change', () => showNothing(''));
}

export async function showBook(sources) {
  const choice = byId('instrument');
  if (!choice.value || performance.now() - listedAt > LISTING_INTERVAL_MS) {
    await listInstruments(sources, choice);
  }
  const instrument = choice.value;
  const path = `/view/book?instrument=${instrument}`;
  const reply = instrument ? await sources.ask(path) : null;
  const book = reply?.answer;
  if (instrument !== choice.value) {
    return;
  }
  if (!book?.bids) {
    showNothing(`no market data${location.protocol === 'https:' ? ', or no operator\'s certificate' : ''}`);
    return;
  }
  setText('book-status', `${book.status}, rules ${book.rules}, at ${count(book.sequence)}`);
  setText('perpetual', book.mark ? `Mark ${book.mark}, open interest ${book.open_interest}` : '');
  showLevels(book);
  setRows('trades', book.trades.map(trade =>
    row([trade.price, trade.side], [trade.quantity, 'number'], [timeOfDay(trade.time_ms), 'number muted'])));
  if (book.trades.length < TRADES_KEPT) {
    lookForMoreTrades(sources, path, reply.from);
  }
}

function showNothing(why) {
  setText('book-status', why);
  setText('perpetual', '');
  ['asks', 'bids', 'trades'].forEach(id => setRows(id, []));
}

/** A replica remembers only the trades since it started, so another may know more. */
function lookForMoreTrades(sources, path, from) {
  if (compared.path !== path || compared.from !== from || performance.now() - compared.at > COMPARING_INTERVAL_MS) {
    compared = {path, from, at: performance.now()};
    sources.preferBest(path, book => book.trades?.length ?? 0);
  }
}

async function listInstruments(sources, choice) {
  const listed = (await sources.ask('/view/instruments'))?.answer ?? [];
  listedAt = performance.now();
  const known = new Set(Array.from(choice.options, option => Number(option.value)));
  choice.append(...listed.filter(({id}) => !known.has(id)).map(({id, symbol}) => new Option(symbol, id)));
}

function showLevels({bids, asks}) {
  const total = levels => levels.reduce((sum, level) => sum + Number(level.quantity), 0);
  const deepest = Math.max(total(bids), total(asks));
  const rows = (levels, side) => levels.map((level, index) => {
    const depth = total(levels.slice(0, index + 1));
    const decimals = level.quantity.split('.')[1]?.length ?? 0;
    const element = row([level.price, side], [level.quantity, 'number'], [depth.toFixed(decimals), 'number muted']);
    element.style.setProperty('--depth', `${100 * depth / deepest}%`);
    return element;
  });
  setRows('asks', rows(asks, 'sell').reverse());
  setRows('bids', rows(bids, 'buy'));
}
