/**
 * The bytes of Raft's entries and messages. They are Protobuf, with the fields of Apache Ratis's {@code Raft.proto}, because releases up
 * to 0.5.0 ran Ratis. Generated classes would allocate for every entry, so the few fields in use are read and written in place.
 */
package meridian.sequencer.raft.wire;
