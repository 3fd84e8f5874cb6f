/** What ties a saved file to the history that it came from. */
package meridian.replica.lineage;
