/** What a backup consists of. {@code docs/backups.md} has the layout. */
package meridian.backup;
