import {byId, count, row, setText, timeOfDay} from './dom.js';

const LISTING_INTERVAL_MS = 10_000;

let listedAt = -Infinity;

export async function showBook(sources) {
  const choice = byId('instrument');
  if (!choice.value || performance.now() - listedAt > LISTING_INTERVAL_MS) {
    await listInstruments(sources, choice);
  }
  const instrument = choice.value;
  const reply = instrument ? await sources.ask(`/view/book?instrument=${instrument}`) : null;
  const book = reply?.answer;
  byId('market').classList.toggle('stale', !book?.bids);
  if (!book?.bids) {
    const orRefused = location.protocol === 'https:' ? ', or no operator\'s certificate' : '';
    setText('book-status', `no market data${orRefused}`);
  } else if (instrument === choice.value) {
    setText('book-status', `${book.status}, rules ${book.rules}, at ${count(book.sequence)}`);
    showLevels(book);
    byId('trades').replaceChildren(...book.trades.map(trade =>
      row([trade.price, trade.side], [trade.quantity, 'number'], [timeOfDay(trade.time_ms), 'number muted'])));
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
  byId('asks').replaceChildren(...rows(asks, 'sell').reverse());
  byId('bids').replaceChildren(...rows(bids, 'buy'));
}
