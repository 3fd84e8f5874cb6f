/** What replicas fetch from each other: snapshots, and the hashes that show where one diverged. */
package meridian.replica.peer;
