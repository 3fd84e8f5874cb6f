/**
 * Certified output on the snapshotters' disks, for clients that resume from further back than a replica's memory
 * reaches (journal/022).
 */
package meridian.replica.archive;
