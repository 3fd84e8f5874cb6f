package meridian.sequencer.raft;

import java.io.IOException;
import meridian.platform.Node;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.peer.Roll;

/** The lives that this member may report. To name one is to promise that no earlier life will be heard here again, so it must first be on disk. */
final class SettledLives {
    private final Node node;
    private final Roll roll;
    private final RaftStorage storage;
    private final SlowLane lane;
    private final Runnable beforeSaving;

    private volatile Lives settled = Lives.UNKNOWN;
    private Lives settling;

    /** Reminds the roll of what earlier starts knew. Blocks on the disk. */
    SettledLives(Node node, Roll roll, RaftStorage storage, SlowLane lane, Runnable beforeSaving) throws IOException {
        this.beforeSaving = beforeSaving;
        this.node = node;
        this.roll = roll;
        this.storage = storage;
        this.lane = lane;
        roll.learn(storage.savedLives());
    }

    /** From any thread. */
    Lives get() {
        return settled;
    }

    /** For the consensus thread. It does something only when a sequencer has started. */
    void follow() {
        Lives lives = roll.lives();
        if (lives != settling) {
            settling = lives;
            lane.add(
                    () -> save(lives),
                    cause -> node.halt("the sequencers' lives cannot be written (is the disk full?): " + cause));
        }
    }

    private void save(Lives lives) throws IOException {
        beforeSaving.run();
        storage.saveLives(lives);
        settled = lives;
    }
}
