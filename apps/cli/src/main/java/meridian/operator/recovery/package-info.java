/** Chooses the way out of a lost quorum or a lost site, for {@code meridian recover}. */
package meridian.operator.recovery;
