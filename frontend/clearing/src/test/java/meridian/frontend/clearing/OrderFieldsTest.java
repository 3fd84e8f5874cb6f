package meridian.frontend.clearing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderFieldsTest {
    private static final String ORDER = "11=a|55=ETH-USD|54=1|40=2|38=1|44=2900|";

    @ParameterizedTest
    @CsvSource({"18=6|18=E, 18", "54=2, 54", "1107=2|1107=2, 1107", "120=EUR, 120", "2500=1, 2500", "114=Y, 114"})
    void anOrderIsRefusedForATermThatIsUnknownOrGivenTwice(String fields, int tag) {
        assertThat(faultyTag(Fix.NEW_ORDER_SINGLE, ORDER + fields)).isEqualTo(tag);
    }

    @ParameterizedTest
    @CsvSource({"41=b, 41", "530=7, 530", "63=9|63=0, 63", "59=3|126=20200101-00:00:00, 59", "59=4|432=20200101, 59"})
    void orForOneThatNothingWouldRead(String fields, int tag) {
        assertThat(faultyTag(Fix.NEW_ORDER_SINGLE, ORDER + fields)).isEqualTo(tag);
    }

    @ParameterizedTest
    @CsvSource({"126=soon, 59", "59=6|126=soon, 126", "59=6, 126", "59=6|432=20990101, 0"})
    void aMarketOrdersExpiryIsRead(String fields, int tag) {
        assertThat(faultyTag(Fix.NEW_ORDER_SINGLE, "11=a|55=ETH-USD|54=1|40=1|38=1|" + fields))
                .isEqualTo(tag);
    }

    @ParameterizedTest
    @CsvSource({"20001=5|20001=50, 20001", "20002=1|20002=2, 20002", "20001=5|55=BTC-PERP, 55", "20001=5|54=1, 0"})
    void aChoiceOfLeverageGivesEachTermOnce(String fields, int tag) {
        FixWriter writer = new FixWriter("ENGINE", Fix.ORDERS).begin(Fix.COLLATERAL_ASSIGNMENT, 2, 0);

        assertThat(faultyTag(writer, "902=a|55=ETH-PERP|" + fields)).isEqualTo(tag);
    }

    @ParameterizedTest
    @CsvSource({"453=2|448=A|452=1|448=B|452=3", "21=1|114=N|386=0|1028=N", "9001=x|9001=y"})
    void butNotForWhatOnlyDescribesIt(String fields) {
        assertThat(faultyTag(Fix.NEW_ORDER_SINGLE, ORDER + fields)).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "60=20270104-08:23:45, 0",
        "167=FUT, 167",
        "311=ETH, 311",
        "336=NIGHT, 336",
        "40=2, 40",
        "44=2900, 44",
        "38=1, 38",
        "38=0, 0",
        "15=EUR, 15",
        "54=1, 54"
    })
    void aMassCancelTakesNoMoreThanWasAsked(String fields, int tag) {
        assertThat(faultyTag(Fix.ORDER_MASS_CANCEL_REQUEST, "11=a|530=7|" + fields))
                .isEqualTo(tag);
    }

    private static int faultyTag(char type, String fields) {
        return faultyTag(new FixWriter("ENGINE", Fix.ORDERS).begin(type, 2, 0), fields);
    }

    private static int faultyTag(FixWriter writer, String fields) {
        for (String field : fields.split("\\|", -1)) {
            String[] parts = field.split("=", 2);
            writer.text(Integer.parseInt(parts[0]), parts[1]);
        }
        AtomicInteger faulty = new AtomicInteger(-1);
        new FixReader(message ->
                        faulty.set(new TraderRequest(TraderRequest.kindOf(message), message, "1", null, 0).faultyTag))
                .read(writer.finish(), writer.offset(), writer.length());
        return faulty.get();
    }
}
