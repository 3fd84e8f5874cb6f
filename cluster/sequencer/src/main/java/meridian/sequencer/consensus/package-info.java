/**
 * The consensus thread and its policies: when to stand, when to hand over, and whether this member's state matches its
 * peers'.
 */
package meridian.sequencer.consensus;
