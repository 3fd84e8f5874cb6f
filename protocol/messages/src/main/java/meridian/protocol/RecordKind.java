package meridian.protocol;

/** What a record of the sequence is. The writer's side of the wire sets it, so a client's bytes cannot forge it. */
public enum RecordKind {
    /** A session's request. Each one uses up the session's next client order ID. */
    REQUEST,
    /** A session logs in, which raises its epoch by one. */
    LOGIN,
    /** A session's connection has ended. */
    LOGOUT,
    /** A message from one of the venue's own nodes; the writer is that node's ID. */
    SERVICE,
    /**
     * The leader adds one every 100 ms, so that time and long jobs advance on an idle venue. It is empty, but has one byte for as long as
     * no majority of clocks has set venue time.
     */
    TICK;

    private static final RecordKind[] BY_CODE = values();

    public byte code() {
        return (byte) ordinal();
    }

    /** Returns null for a code that this binary does not know. */
    public static RecordKind of(int code) {
        return code >= 0 && code < BY_CODE.length ? BY_CODE[code] : null;
    }
}
