package meridian.protocol.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FixTimestampsTest {
    @ParameterizedTest
    @CsvSource({
        "20270104-08:23:45, 2027-01-04T08:23:45Z",
        "20270104-08:23:45.467, 2027-01-04T08:23:45.467Z",
        "20270104-08:23:45.5, 2027-01-04T08:23:45.500Z",
        "20270104-08:23:45.467999999999, 2027-01-04T08:23:45.467Z",
        "20270104-08:23:45.467Z, 2027-01-04T08:23:45.467Z",
        "20270104-08:23:45Z, 2027-01-04T08:23:45Z",
        "20280229-00:00:00, 2028-02-29T00:00:00Z",
        "20161231-23:59:60.250, 2016-12-31T23:59:59.250Z"
    })
    void oneInUtcIsReadAtAnyPrecisionEvenInALeapSecond(String text, Instant instant) {
        assertThat(read(text)).isEqualTo(instant.toEpochMilli());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "20270104-08:23:45.467+09:00",
                "20270104-08:23:45+09",
                "20270104-08:23:45+0900",
                "20270104-08:23:45.467 JST",
                "20270104-08:23:45,467",
                "20270104-08:23:45.",
                "20270104-08:23:456",
                "20270104-08:23:61",
                "20270104-24:00:00",
                "20270231-08:23:45"
            })
    void anythingElseIsMalformed(String text) {
        assertThatThrownBy(() -> read(text)).hasMessage("tag 126 is malformed");
    }

    private static long read(String text) {
        FixWriter writer =
                new FixWriter("A", "B").begin(Fix.NEW_ORDER_SINGLE, 1, 0).text(Tag.EXPIRE_TIME, text);
        AtomicLong epochMilli = new AtomicLong();
        new FixReader(message -> epochMilli.set(message.epochMilli(Tag.EXPIRE_TIME)))
                .read(writer.finish(), writer.offset(), writer.length());
        return epochMilli.get();
    }
}
