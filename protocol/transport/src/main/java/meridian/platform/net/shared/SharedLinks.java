package meridian.platform.net.shared;

import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.LangUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** What one thread's shared links have left to do. The thread must call {@link #report} and {@link #flush} before it waits. */
public final class SharedLinks {
    /** For one of a link's own packets at a time. */
    final UnsafeBuffer scratch = new UnsafeBuffer(new byte[SharedLink.NUMBERED_BYTES]);

    private final Queue<SharedChannel> toReport = new ArrayDeque<>();
    private final Queue<SharedLink> unflushed = new ArrayDeque<>();
    private Throwable handlerFailure;

    /** What paused channels have yet to deliver. */
    long keptBytes;

    /** Tells channels' handlers what they could not be told from inside a call. It throws what one of them has thrown. */
    public int report() {
        int work = toReport.size();
        for (int left = work; left > 0; left--) {
            toReport.remove().report();
        }
        Throwable failure = handlerFailure;
        if (failure != null) {
            handlerFailure = null;
            LangUtil.rethrowUnchecked(failure);
        }
        return work;
    }

    public boolean hasReports() {
        return !toReport.isEmpty();
    }

    /** One write for each link, however many of its channels have spoken. */
    public void flush() {
        while (!unflushed.isEmpty()) {
            unflushed.remove().flush();
        }
    }

    void reportSoon(SharedChannel channel) {
        toReport.add(channel);
    }

    void flushSoon(SharedLink link) {
        unflushed.add(link);
    }

    /** Thrown at once, it would close the link under all the other channels. */
    void onHandlerFailure(Throwable failure) {
        if (handlerFailure == null) {
            handlerFailure = failure;
        } else if (handlerFailure != failure) {
            handlerFailure.addSuppressed(failure);
        }
    }
}
