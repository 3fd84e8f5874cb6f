package meridian.stream.net;

/** What a subscriber wants of a server. */
public enum Feed {
    /** Nothing but frequent word of how far the server has come. */
    STATUS,
    /** Each block's header, whose digest is the server's voucher for the history up to there. */
    HEADERS,
    BLOCKS
}
