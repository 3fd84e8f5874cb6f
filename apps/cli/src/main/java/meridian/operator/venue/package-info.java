/** What commands need in order to act as clients: symbols, passwords and the example markets. */
package meridian.operator.venue;
