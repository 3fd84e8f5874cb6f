/** Time, threads and sockets that follow from a seed, in place of the platform's real ones. */
package meridian.simulator;
