/** Holds what clients sent and received against the promises. Start at {@code Checker}. */
package meridian.reference.check;
