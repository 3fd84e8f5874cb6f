package meridian.replica.peer;

/** All that the name of an archive's file says, which is all that another snapshotter needs to copy it. */
public record ChunkName(long afterSequence, long throughSequence, long timelineId, long second, long bytes) {}
