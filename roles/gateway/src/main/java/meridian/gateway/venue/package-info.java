/** The gateway's part on the replica's thread, and what it hands to the socket thread. */
package meridian.gateway.venue;
