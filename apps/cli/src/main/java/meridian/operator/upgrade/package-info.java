/** Stopping nodes one at a time while the venue trades. */
package meridian.operator.upgrade;
