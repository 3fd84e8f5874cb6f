/** What risk, market data and drop copy share in serving clients: logins, connections and cursors. */
package meridian.replica.serve;
