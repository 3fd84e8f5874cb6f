/** Clients' recordings of what they sent and received, which are the checker's evidence. */
package meridian.reference.record;
