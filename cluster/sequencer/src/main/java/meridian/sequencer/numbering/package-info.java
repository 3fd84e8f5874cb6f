/** The replicated state machine: drops duplicates and numbers the rest, identically on every member. */
package meridian.sequencer.numbering;
