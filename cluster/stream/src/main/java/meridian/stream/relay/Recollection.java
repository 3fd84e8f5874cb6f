package meridian.stream.relay;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.platform.Node;
import meridian.platform.disk.OriginalMark;
import meridian.stream.log.Salvage;
import meridian.stream.log.StreamLog;

/**
 * Whether a relay still holds all that it has ever passed on. It may not if its directory is a copy or was empty, or if its memory went
 * with the power. The doubt lasts, through restarts too, until the relay has caught up with a live leader.
 */
final class Recollection {
    private final Node node;
    private final OriginalMark mark;
    private boolean inDoubt;
    private long unprovedSequence;

    /** To be made before the relay's stream and memory are opened. */
    Recollection(Node node) throws IOException {
        this.node = node;
        Path home = Files.createDirectories(node.config().directory());
        mark = new OriginalMark(home);
        if (Files.notExists(StreamLog.directoryIn(home)) || LiveFile.wasLostIn(home)) {
            OriginalMark.markAsCopy(home);
        }
        inDoubt = mark.isCopy();
        if (!mark.exists()) {
            mark.renew();
        }
    }

    void onStreamOpened() throws IOException {
        unprovedSequence = Salvage.lastUnprovedIn(node.config().directory());
    }

    void onCaughtUp() {
        unprovedSequence = 0;
        if (inDoubt) {
            inDoubt = false;
            node.background().execute(this::renewMark);
        }
    }

    private void renewMark() {
        try {
            mark.renew();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isInDoubt() {
        return inDoubt;
    }

    long unprovedSequence() {
        return unprovedSequence;
    }
}
