/** From submitters' batches to stamped entries, on the leader. It knows nothing of Raft. */
package meridian.sequencer.intake;
