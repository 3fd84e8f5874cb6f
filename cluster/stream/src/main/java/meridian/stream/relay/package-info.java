/** Brings the blocks that a majority of sequencers vouched for to one machine's replicas (journal/020). */
package meridian.stream.relay;
