package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import meridian.platform.Miniature;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One session's requests that have been read and not yet sent to the sequence, oldest first, each with the time it was read. */
final class Backlog {
    private static final int PAGE_BYTES = 2_048;
    private static final int AGE = 8;
    private static final int LENGTH = 10;
    private static final int REQUEST = 12;

    /** A second of the busiest session's traffic is about a quarter of this. */
    private static final int MOST_PAGES = Miniature.size(2_048, 4);

    /** A desk's memory for backlogs. It is made as it is first needed and then kept, so overload makes no garbage. */
    static final class Pages {
        /** Beyond this, each session may fill only the page that it is on. */
        private static final int SHARED = 32_768;

        private Page spare;
        private int inUse;
        private int requests;

        /** In all backlogs. */
        int requests() {
            return requests;
        }

        private Page take() {
            Page page = spare == null ? new Page() : spare;
            spare = page.next;
            page.next = null;
            page.start = page.end = 0;
            inUse++;
            return page;
        }

        private void giveBack(Page page) {
            page.next = spare;
            spare = page;
            inUse--;
        }
    }

    private static final class Page {
        final UnsafeBuffer bytes = new UnsafeBuffer(new byte[PAGE_BYTES]);
        Page next;
        int start;
        int end;
    }

    private final Pages pages;

    private Page first;
    private Page last;
    private int pageCount;
    private int size;

    // Copies, since every visit asks for them, and a page is three more objects to fetch.
    private long oldestReadNanos;
    private short oldestAgeMillis;

    Backlog(Pages pages) {
        this.pages = pages;
    }

    void add(long readNanos, long firstSentNanos, DirectBuffer request, int offset, int length) {
        if (first == null) {
            first = last = pages.take();
            pageCount++;
        } else if (last.end + REQUEST + length > PAGE_BYTES) {
            last = last.next = pages.take();
            pageCount++;
        }
        last.bytes.putLong(last.end, readNanos);
        last.bytes.putShort(last.end + AGE, (short) NANOSECONDS.toMillis(readNanos - firstSentNanos));
        last.bytes.putShort(last.end + LENGTH, (short) length);
        last.bytes.putBytes(last.end + REQUEST, request, offset, length);
        last.end += REQUEST + length;
        if (size++ == 0) {
            noteOldest();
        }
        pages.requests++;
    }

    int size() {
        return size;
    }

    boolean isFull() {
        return pageCount >= (pages.inUse < Pages.SHARED ? MOST_PAGES : 2);
    }

    DirectBuffer oldest() {
        return first.bytes;
    }

    int oldestOffset() {
        return first.start + REQUEST;
    }

    int oldestLength() {
        return first.bytes.getShort(first.start + LENGTH);
    }

    long oldestReadNanos() {
        return oldestReadNanos;
    }

    long oldestFirstSentNanos() {
        return oldestReadNanos - MILLISECONDS.toNanos(oldestAgeMillis);
    }

    private void noteOldest() {
        oldestReadNanos = first.bytes.getLong(first.start);
        oldestAgeMillis = first.bytes.getShort(first.start + AGE);
    }

    void removeOldest() {
        size--;
        pages.requests--;
        first.start += REQUEST + oldestLength();
        if (first.start == first.end) {
            Page used = first;
            first = used.next;
            pages.giveBack(used);
            pageCount--;
        }
        if (size > 0) {
            noteOldest();
        }
    }

    void clear() {
        while (size > 0) {
            removeOldest();
        }
    }
}
