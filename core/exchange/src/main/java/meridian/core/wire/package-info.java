/** A record on its way in, outputs on their way out, and the chain that covers both. */
package meridian.core.wire;
