/** Checks a backup, and makes the directories of a cluster from it. */
package meridian.backup.restore;
