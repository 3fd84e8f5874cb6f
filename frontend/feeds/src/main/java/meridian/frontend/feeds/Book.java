package meridian.frontend.feeds;

import java.util.ArrayList;
import java.util.List;
import meridian.frontend.common.SharedStream;
import meridian.protocol.sbe.BookView;
import meridian.protocol.soup.Packets;
import org.agrona.DirectBuffer;

/** One instrument's feed in the two views that leave nothing out. A view is encoded only while somebody follows it. */
final class Book {
    private final int instrumentId;
    private final View orders = new View();
    private final View levels = new View();
    private long lastNumber;
    private boolean hasNews;

    private static final class View {
        final List<Subscription> subscriptions = new ArrayList<>();
        SharedStream stream;
    }

    Book(int instrumentId) {
        this.instrumentId = instrumentId;
    }

    /** Returns whether this is the first news for its subscribers since they were last told. */
    boolean onFeed(long number, DirectBuffer message, int offset, int length) {
        lastNumber = number;
        if (orders.stream != null) {
            orders.stream.append(number, message, offset, length);
        }
        if (levels.stream != null) {
            levels.stream.append(number, message, offset, length);
        }
        boolean first = !hasNews && (orders.stream != null || levels.stream != null);
        hasNews |= first;
        return first;
    }

    /** Returns how many more connections now have something to send. */
    int publish() {
        hasNews = false;
        return publish(orders) + publish(levels);
    }

    SharedStream join(BookView view, Subscription subscription) {
        View joined = view(view);
        if (joined.stream == null) {
            joined.stream = new SharedStream(
                    instrumentId, lastNumber, view == BookView.Orders ? Packets::write : new LevelEncoding());
        }
        joined.subscriptions.add(subscription);
        return joined.stream;
    }

    void leave(BookView view, Subscription subscription) {
        View left = view(view);
        left.subscriptions.remove(subscription);
        if (left.subscriptions.isEmpty()) {
            left.stream = null;
        }
    }

    private View view(BookView view) {
        return view == BookView.Orders ? orders : levels;
    }

    private static int publish(View view) {
        int connections = 0;
        for (int index = 0; index < view.subscriptions.size(); index++) {
            connections += view.subscriptions.get(index).onNews() ? 1 : 0;
        }
        return connections;
    }
}
