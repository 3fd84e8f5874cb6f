package meridian.stream.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.stream.log.Rebuild;
import org.agrona.CloseHelper;

/**
 * Fills one {@link Rebuild} at a time from the other keepers of the stream. The server's thread fetches and the background writes,
 * in turns, so neither needs a lock.
 */
abstract class Repair implements AutoCloseable {
    final Node node;
    final Network network;

    /** Null between two repairs. */
    Rebuild rebuild;

    /** While set, all fields but the links belong to the background. */
    private volatile boolean diskBusy;

    Repair(Node node, Network network) {
        this.node = node;
        this.network = network;
    }

    /** One step on the server's thread, while there is a rebuild. Returns how much it has done. */
    abstract int fetch(long nowNanos);

    /** In the background. The rebuild is null if it could not even begin. */
    abstract void onAbandoned(String reason);

    /** Closes the links. The next step of a repair opens others. */
    @Override
    public abstract void close();

    final boolean isBusy() {
        return diskBusy || rebuild != null;
    }

    final int poll(long nowNanos) {
        if (diskBusy) {
            return 0;
        }
        if (rebuild == null) {
            close();
            return 0;
        }
        return fetch(nowNanos);
    }

    /** Work that fails ends the repair. */
    final void onDisk(DiskWork work) {
        diskBusy = true;
        node.background().execute(() -> {
            try {
                work.perform();
            } catch (IOException | UncheckedIOException e) {
                abandon(e.toString());
            }
            diskBusy = false;
            network.wakeUp();
        });
    }

    final void giveUp(String reason) {
        onDisk(() -> abandon(reason));
    }

    private void abandon(String reason) {
        onAbandoned(reason);
        discardRebuild();
    }

    /** In the background. */
    final void discardRebuild() {
        CloseHelper.quietClose(rebuild);
        rebuild = null;
    }

    interface DiskWork {
        void perform() throws IOException;
    }
}
