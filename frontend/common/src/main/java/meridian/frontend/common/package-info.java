/** What the front ends for market data, queries and drop copy share: logins, limits, and places in a stream. */
package meridian.frontend.common;
