package meridian.frontend.web;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Cancels the orders of a long list while that is still coming, so that whatever time it is given has an effect. It takes one step at a time. */
final class Sweep<O> {
    /** Well within what a session may wait for, so that the key's other requests find room. */
    static final int PAGES_AT_ONCE = 4;

    interface Pages<O> {
        CompletableFuture<List<O>> next();

        /** Whether the page that came last ends the list. */
        boolean isWhole();
    }

    private final Pages<O> pages;
    private final Function<List<O>, CompletableFuture<Boolean>> cancel;
    private final Queue<CompletableFuture<Boolean>> underway = new ArrayDeque<>();

    /** The next page is asked for by the last order of this one, which is hard to find once it has gone. */
    private List<O> bookmark = List.of();

    /** @param cancel its result says whether to go on */
    Sweep(Pages<O> pages, Function<List<O>, CompletableFuture<Boolean>> cancel) {
        this.pages = pages;
        this.cancel = cancel;
    }

    /** It is complete once that page's cancels have been begun. */
    CompletableFuture<Void> takePage() {
        return pages.next().thenAccept(page -> {
            int kept = pages.isWhole() ? page.size() : page.size() - 1;
            List<O> orders = new ArrayList<>(bookmark);
            orders.addAll(page.subList(0, kept));
            bookmark = page.subList(kept, page.size());
            underway.add(cancel.apply(orders));
        });
    }

    /** It is complete once all cancels have ended, unless one has said not to go on. */
    CompletableFuture<Void> takeRest() {
        if (pages.isWhole()) {
            return CompletableFuture.allOf(underway.toArray(CompletableFuture<?>[]::new));
        }
        CompletableFuture<Boolean> room =
                underway.size() < PAGES_AT_ONCE ? CompletableFuture.completedFuture(true) : underway.remove();
        return room.thenCompose(goesOn ->
                goesOn ? takePage().thenCompose(taken -> takeRest()) : CompletableFuture.completedFuture(null));
    }
}
