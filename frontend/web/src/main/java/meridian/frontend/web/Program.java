package meridian.frontend.web;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.Objects;

/**
 * As much as a server can see of which program has sent a request. Several may share a key.
 *
 * @param name empty unless the program gives one
 * @param connection 0 unless that alone tells it from the others
 */
record Program(String address, String name, long connection) {
    private static final String NAME = "X-Program";

    static Program of(String address, HttpHeaders headers) {
        return new Program(address, Objects.toString(headers.get(NAME), ""), 0);
    }

    Program on(long ownConnection) {
        return new Program(address, name, ownConnection);
    }
}
