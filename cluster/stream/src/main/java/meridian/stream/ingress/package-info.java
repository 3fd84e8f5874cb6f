/** The way into the sequence, as a submitter sees it, and the frames that it shares with the sequencers. */
package meridian.stream.ingress;
