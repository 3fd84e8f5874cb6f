package meridian.core.view;

/** One of a book's declared price feeds, and whether its last price still counts. */
public record FeedView(int sessionId, boolean fresh) {}
