/** The processes that send the traffic and time it, and how a benchmark steers them. */
package meridian.harness.load;
