/** Raft assumes that disks remember. This keeps a member whose disk may not from doing harm (journal/011). */
package meridian.sequencer.rejoin;
