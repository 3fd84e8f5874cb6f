/**
 * A second exchange, written from docs/rules.md for plainness. It shares no code with the core but the codecs, which
 * is why many names recur.
 */
package meridian.reference.model;
