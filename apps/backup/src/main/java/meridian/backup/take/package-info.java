/** Copies a running venue. It only reads, so the venue never waits for it. */
package meridian.backup.take;
