import {byId, count, setText} from './dom.js';

const WINDOW_MS = 120_000;
const LABEL_WIDTH = 52;
const MARGIN = 6;

let samples = [];
let previous;

export function showTraffic(source, survey) {
  const frontEnds = survey.nodes.filter(node => 'requests' in node);
  // Two sources' clocks differ, so a rate needs two surveys from the same one.
  if (previous?.source === source && survey.time_ms > previous.timeMillis) {
    add(measure(frontEnds, (survey.time_ms - previous.timeMillis) / 1000));
  }
  previous = {source, timeMillis: survey.time_ms, frontEnds};
}

/** Leaves a gap in each line. */
export function showNoTraffic() {
  previous = undefined;
  add({at: performance.now(), rate: null, p50: null, p99: null});
}

function add(sample) {
  samples = [...samples.filter(old => sample.at - old.at < WINDOW_MS), sample];
  setText('rate', sample.rate === null ? '–' : count(sample.rate));
  setText('p50', duration(sample.p50));
  setText('p99', duration(sample.p99));
  drawRate();
  drawLatency();
}

function measure(frontEnds, seconds) {
  const newRequests = node => {
    const before = previous.frontEnds.find(old => old.name === node.name && old.incarnation === node.incarnation);
    return before ? node.requests - before.requests : 0;
  };
  // Percentiles cannot be averaged, so these are the slowest front end's. With no outcome there is none.
  const worst = key => Math.max(0, ...frontEnds.map(frontEnd => frontEnd[key] ?? 0)) || null;
  return {
    at: performance.now(),
    rate: frontEnds.reduce((sum, frontEnd) => sum + newRequests(frontEnd), 0) / seconds,
    p50: worst('latency_p50_us'),
    p99: worst('latency_p99_us'),
  };
}

function duration(micros) {
  if (!micros) {
    return '–';
  }
  return micros < 1e6 ? `${Number((micros / 1e3).toPrecision(3))} ms` : `${Number((micros / 1e6).toPrecision(3))} s`;
}

function drawRate() {
  const highest = Math.max(10, ...samples.map(sample => sample.rate));
  const step = 10 ** Math.floor(Math.log10(highest));
  const top = Math.ceil(highest / step) * step;
  draw('rate-chart', [0, top / 2, top], count, rate => rate / top, {rate: 'first'});
}

/** Logarithmic, or one failover would flatten everything else. */
function drawLatency() {
  const low = Math.floor(Math.log10(Math.min(1000, ...samples.map(sample => sample.p50 ?? Infinity))));
  const high = Math.ceil(Math.log10(Math.max(10_000, ...samples.map(sample => sample.p99))));
  const decades = Array.from({length: high - low + 1}, (_, index) => 10 ** (low + index));
  const scale = micros => (Math.log10(micros) - low) / (high - low);
  draw('latency-chart', decades, duration, scale, {p99: 'second', p50: 'first'});
}

/** @param scale from a value to its height, 0 to 1 */
function draw(id, ticks, label, scale, classByKey) {
  const chart = byId(id);
  const {width, height} = chart.getBoundingClientRect();
  const x = sample => width - (samples.at(-1).at - sample.at) / WINDOW_MS * (width - LABEL_WIDTH);
  const y = value => height - MARGIN - scale(value) * (height - 2 * MARGIN);
  const grid = ticks.flatMap(tick => [
    shape('line', {x1: LABEL_WIDTH, x2: width, y1: y(tick), y2: y(tick)}),
    shape('text', {x: LABEL_WIDTH - MARGIN, y: y(tick) + 3, 'text-anchor': 'end'}, label(tick)),
  ]);
  const lines = Object.entries(classByKey).map(([key, className]) => {
    const steps = samples.map((sample, index) => {
      const joined = index > 0 && samples[index - 1][key] !== null;
      return sample[key] === null ? '' : `${joined ? 'L' : 'M'}${x(sample)},${y(sample[key])}`;
    });
    return shape('path', {d: steps.join(''), class: className});
  });
  chart.replaceChildren(...grid, ...lines);
}

function shape(name, attributes, text = '') {
  const element = document.createElementNS('http://www.w3.org/2000/svg', name);
  Object.entries(attributes).forEach(([key, value]) => element.setAttribute(key, value));
  element.textContent = text;
  return element;
}
