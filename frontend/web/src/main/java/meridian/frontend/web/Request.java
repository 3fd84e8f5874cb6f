package meridian.frontend.web;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;

/**
 * The head of an HTTP request, and who has sent it.
 *
 * @param query as it was sent, and empty if there is none
 */
record Request(HttpRequest head, String path, String query, Caller caller, String address) {
    static Request of(HttpRequest head, Caller caller, String address) {
        String uri = head.uri();
        int mark = uri.indexOf('?');
        String path = mark < 0 ? uri : uri.substring(0, mark);
        // A proxy may name the host too.
        path = path.startsWith("/") ? path : path.replaceFirst("^\\w+://[^/]*", "");
        return new Request(head, path, mark < 0 ? "" : uri.substring(mark + 1), caller, address);
    }

    HttpHeaders headers() {
        return head.headers();
    }

    Program program() {
        return Program.of(address, headers());
    }
}
