package meridian.frontend.clearing;

/**
 * A request for the next number of a session's stream.
 *
 * @param token for a repeat, minus the number of the report
 * @param logon the number that answered the Logon of the connection which asks
 * @param received how far the engine's own messages will have been acted on, once this is sequenced; 0 says nothing
 */
record Reservation(long token, long logon, long received) {}
