/** Framed links: the interfaces that components see, and real sockets behind them. */
package meridian.platform.net;
