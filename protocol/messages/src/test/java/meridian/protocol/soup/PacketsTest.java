package meridian.protocol.soup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacketsTest {
    @Test
    void aLoginRequestIsPaddedAsTheSpecificationSays() throws Exception {
        LoginRequest login = new LoginRequest("42", "secret", "", 7);
        DirectBuffer packet = login.encode();

        assertThat(text(packet)).isEqualTo("L42    secret                                 7");
        assertThat(LoginRequest.decode(packet, 0, packet.capacity())).isEqualTo(login);
        assertThat(login.toString()).doesNotContain("secret");
    }

    @Test
    void aLoginAcceptedIsPaddedOnTheLeft() throws Exception {
        LoginAccepted accepted = new LoginAccepted("MERIDIAN", Long.MAX_VALUE);
        DirectBuffer packet = accepted.encode();

        assertThat(text(packet)).isEqualTo("A  MERIDIAN 9223372036854775807");
        assertThat(LoginAccepted.decode(packet, 0, packet.capacity())).isEqualTo(accepted);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "L42    secret",
                "L42    secret                                -7",
                "L42    secret              99999999999999999999",
                "L42    sec\tet                                 7"
            })
    void aBadLoginIsRefusedWithoutBeingQuoted(String text) {
        DirectBuffer packet = Soup.packet(text.getBytes(US_ASCII));

        assertThatThrownBy(() -> LoginRequest.decode(packet, 0, packet.capacity()))
                .isInstanceOf(MalformedPacketException.class)
                .hasMessageNotContaining("sec");
    }

    @Test
    void aNoticeIsACodeANumberAndText() {
        Notice notice = new Notice(Notice.Code.SKIPPED_ID, 42, "the next client order ID is 42");
        DirectBuffer packet = notice.encode();

        assertThat(text(packet)).isEqualTo("+skipped_id 42 the next client order ID is 42");
        assertThat(Notice.decode(packet, 0, packet.capacity())).isEqualTo(notice);
    }

    @Test
    void anyOtherDebugTextIsKeptAsItIs() {
        DirectBuffer packet = Soup.packet("+gone fishing today".getBytes(US_ASCII));

        assertThat(Notice.decode(packet, 0, packet.capacity()))
                .isEqualTo(new Notice(Notice.Code.OTHER, 0, "gone fishing today"));
    }

    private static String text(DirectBuffer packet) {
        return packet.getStringWithoutLengthAscii(0, packet.capacity());
    }
}
