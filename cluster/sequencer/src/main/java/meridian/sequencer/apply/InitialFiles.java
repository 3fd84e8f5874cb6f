package meridian.sequencer.apply;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.platform.ClusterConfig;
import meridian.platform.disk.SharedDisk;
import meridian.protocol.version.ClusterVersions;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.raft.EmptyLog;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;

/** The files of a voter that takes over a history which ended elsewhere, as after a migration. */
public final class InitialFiles {

    /** The session table of a sequencer that stands by. */
    public static final String STANDBY_FILE = "standby-checkpoint";

    private InitialFiles() {}

    /** The same for a sequencer that stands by, whose site can then be promoted without the other. */
    public static void writeForAStandby(Path nodeDirectory, NumberingState state) throws IOException {
        SharedDisk.replace(
                nodeDirectory.resolve(STANDBY_FILE),
                new Checkpoint(Position.NONE, Membership.UNKNOWN, state).encode(ClusterVersions.FIRST));
    }

    /** Writes them into an empty directory, and returns the state as read back. Every voter must be given the same. */
    public static NumberingState write(
            Path nodeDirectory, ClusterConfig cluster, List<Integer> voters, NumberingState state) throws IOException {
        Position start = Position.beyond(state.end());
        Path file = nodeDirectory.resolve(CheckpointFile.NAME);
        SharedDisk.replace(file, new Checkpoint(start, Membership.of(voters), state).encode(ClusterVersions.FIRST));
        EmptyLog.write(nodeDirectory, cluster, start.term());
        return Checkpoint.decode(Files.readAllBytes(file)).state();
    }
}
