const PATIENCE_MS = 2500;
const SHUN_MS = 15_000;

/** Nodes that can all answer the same questions. It asks the first that has not failed lately. */
export class Sources {
  #nodes;

  constructor(nodes) {
    this.#nodes = nodes.map(node => ({...node, shunnedUntil: 0}));
  }

  /** Resolves to {from, answer}, or to null if none of them answers. */
  async ask(path) {
    const now = performance.now();
    const waitFor = node => Math.max(0, node.shunnedUntil - now);
    for (const node of [...this.#nodes].sort((one, other) => waitFor(one) - waitFor(other))) {
      const answer = await get(node.url + path);
      node.shunnedUntil = answer ? 0 : performance.now() + SHUN_MS;
      if (answer) {
        return {from: node.name, answer};
      }
    }
    return null;
  }

  /** From now on asks first the node whose answer to this has the highest score. */
  async preferBest(path, score) {
    const scores = new Map(await Promise.all(this.#nodes.map(async node => {
      const answer = await get(node.url + path);
      node.shunnedUntil = answer ? 0 : node.shunnedUntil;
      return [node, answer ? score(answer) : -1];
    })));
    this.#nodes.sort((one, other) => scores.get(other) - scores.get(one));
  }
}

/** Resolves to null on any failure. */
export async function get(url) {
  try {
    const response = await fetch(url, {credentials: 'include', signal: AbortSignal.timeout(PATIENCE_MS)});
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}
