/** From committed entries to the stream, and the checkpoints that let the Raft log be forgotten. */
package meridian.sequencer.apply;
