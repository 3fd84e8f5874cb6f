/** Runs the {@linkplain meridian.sequencer.raft.engine Raft engine} on a node's links and disk. Begin with {@link meridian.sequencer.raft.RaftMember}. */
package meridian.sequencer.raft;
