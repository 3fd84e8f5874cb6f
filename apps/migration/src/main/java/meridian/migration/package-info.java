/**
 * Carries a stopped cluster of data format 6 to the present format. Start at {@link meridian.migration.Migration}. Only the
 * package {@code format6} knows the old files, and the new ones are written by the nodes' own writers. No node loads any of this.
 */
package meridian.migration;
