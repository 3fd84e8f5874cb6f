/**
 * Raft as one state machine with no lock, clock, thread or file. {@link meridian.sequencer.raft.engine.Raft} takes messages, the time
 * and completed writes. It gives messages to an {@link meridian.sequencer.raft.engine.Outbox}, and writes to a
 * {@link meridian.sequencer.raft.engine.LogStore}. It allocates only when the term or the members change.
 */
package meridian.sequencer.raft.engine;
