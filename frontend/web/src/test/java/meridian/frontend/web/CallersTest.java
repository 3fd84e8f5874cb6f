package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.NetUtil;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallersTest {
    private static final int FILES_FOR_FOUR = 1_004;

    private final Callers callers =
            new Callers(100, 2, new Proxies(List.of("10.0.0.0/24", " fd00::1 ")), FILES_FOR_FOUR);

    @Test
    void aFullServerNamesItsLimitUntilAConnectionCloses() {
        Callers.Place first = from("192.0.2.1");
        List.of("192.0.2.2", "192.0.2.3", "192.0.2.4").forEach(this::from);
        Callers.Place spare = from("192.0.2.5");

        assertThatThrownBy(() -> spare.admit(request(), false))
                .hasMessageContainingAll("its 4 connections", "open files");
        spare.leave();
        first.leave();
        assertThat(from("192.0.2.5").admit(request(), false).address()).isEqualTo("192.0.2.5");
        assertThat(callers.turnedAway()).isEqualTo(1);
    }

    @Test
    void aCheckOfHealthOnAnOlderConnectionSaysThatItIsFullToo() {
        Callers.Place balancer = from("192.0.2.1");
        List.of("192.0.2.2", "192.0.2.3").forEach(this::from);
        Callers.Place last = from("192.0.2.4");

        assertThatThrownBy(() -> balancer.admit(request(), true)).hasMessageContaining("its 4 connections");
        assertThat(balancer.admit(request(), false).address()).isEqualTo("192.0.2.1");
        last.leave();
        assertThat(balancer.admit(request(), true).address()).isEqualTo("192.0.2.1");
    }

    @Test
    void onlyADeclaredProxyIsBelievedAndOnlyForWhatItSaw() {
        assertThat(addressOf("192.0.2.1", "198.51.100.9")).isEqualTo("192.0.2.1");
        assertThat(addressOf("10.0.0.7", "203.0.113.1, 198.51.100.9:4711", "10.0.0.8"))
                .isEqualTo("198.51.100.9");
        assertThat(addressOf("fd00::1", "invented,[2001:db8::5]:80")).isEqualTo("2001:db8:0:0:0:0:0:5");
        assertThatThrownBy(() -> addressOf("10.0.0.7")).hasMessageContaining("X-Forwarded-For");
        assertThatThrownBy(() -> new Proxies(List.of("proxy.example"))).hasMessageContaining("proxy.example");
    }

    @Test
    void aProxysConnectionCountsAgainstAClientOnlyWhileItServesThatClient() {
        List<Callers.Place> places = List.of(from("10.0.0.7"), from("10.0.0.7"), from("10.0.0.7"));
        places.get(0).admit(request("192.0.2.1"), false);
        places.get(1).admit(request("192.0.2.1"), false);

        assertThatThrownBy(() -> places.get(2).admit(request("192.0.2.1"), false))
                .hasMessage("an address may have 2 connections");
        places.get(2).onAnswered();
        places.get(1).onAnswered();
        assertThat(places.get(2).admit(request("192.0.2.1"), false).caller().connections)
                .isEqualTo(2);
    }

    @Test
    void clientsWhoAskForTheHealthThroughAProxyDoNotUseUpItsOwnAllowance() {
        assertThat(from("10.0.0.7").admit(request("192.0.2.1"), true).address()).isEqualTo("192.0.2.1");
        assertThat(from("10.0.0.7").admit(request(), true).address()).isEqualTo("10.0.0.7");
    }

    private String addressOf(String peer, String... forwardedFor) {
        return from(peer).admit(request(forwardedFor), false).address();
    }

    private Callers.Place from(String peer) {
        return callers.onConnected(NetUtil.createInetAddressFromIpAddressString(peer));
    }

    private static HttpRequest request(String... forwardedFor) {
        HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v5/market/time");
        request.headers().add("X-Forwarded-For", List.of(forwardedFor));
        return request;
    }
}
