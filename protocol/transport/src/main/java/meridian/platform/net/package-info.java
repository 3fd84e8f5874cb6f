/**
 * Framed links: the interfaces that components see, and real sockets behind them. This half of the package connects. The
 * platform has the other half, which listens.
 */
package meridian.platform.net;
