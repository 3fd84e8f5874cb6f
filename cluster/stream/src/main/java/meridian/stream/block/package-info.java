/** The format of the sequence: one block for each committed entry, the same in memory, on disk and on the wire. */
package meridian.stream.block;
