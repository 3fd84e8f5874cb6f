/** Tables as rows of 64-bit words, with their seals, indexes and the state hash. It knows nothing of trading. */
package meridian.core.store;
