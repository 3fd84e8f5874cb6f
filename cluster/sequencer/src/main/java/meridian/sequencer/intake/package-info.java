/** From submitters' batches to stamped entries, on the leader. It knows nothing of Ratis. */
package meridian.sequencer.intake;
