/** Apache Ratis, run over our own links (journal/010). */
package meridian.sequencer.raft;
