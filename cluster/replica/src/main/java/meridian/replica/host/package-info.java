/** Runs each of a replica's roles on a thread of its own, where it cannot hold up the core (docs/agreement.md). */
package meridian.replica.host;
