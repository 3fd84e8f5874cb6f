package meridian.protocol.fix;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.fix.ExecutionReport.Notation;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExecutionReportTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            # book,                  price, quantity and quote decimals, filled quantity and value, GrossTradeAmt, AvgPx
            an atom a unit,          2, 0, 2,  3,             30001,              300.01,              100.003333
            many atoms a unit,       2, 3, 6,  3000,          9000020000,         9000.020000,         3000.006666
            satoshis in cents,       2, 8, 6,  1000000,       600300000,          600.300000,          60030.000000
            a thousand at a million, 2, 8, 6,  100000000000,  1000000000000000,   1000000000.000000,   1000000.000000
            a cheap coin,            9, 3, 6,  3000000000,    31000000,           31.000000,           0.0000103333333
            the largest order,       2, 8, 6,  999999999999,  99999999999000000,  99999999999.000000,  9999999.999909
            whole coins in trillionths, 0, 0, 12, 3,          10000000000000,     10.000000000000,     3.3333
            """)
    void theValueIsInTheQuoteAssetAndTheAverageIsAPrice(
            String book,
            int priceDecimals,
            int quantityDecimals,
            int quoteDecimals,
            long quantity,
            long atoms,
            String value,
            String average) {
        UnsafeBuffer fill = new UnsafeBuffer(new byte[ClearingFillEncoder.BLOCK_LENGTH]);
        new ClearingFillEncoder()
                .wrap(fill, 0)
                .side(Side.Buy)
                .liquidity(Liquidity.Taker)
                .filledQuantity(quantity)
                .filledValue(atoms);
        FixWriter writer = new FixWriter("MERIDIAN", "FIRM");

        ExecutionReport.write(
                new ClearingFillDecoder().wrap(fill, 0, fill.capacity(), ClearingFillDecoder.SCHEMA_VERSION),
                new Notation("BOOK", priceDecimals, quantityDecimals, quoteDecimals),
                writer.begin('8', 1, 0));

        DirectBuffer report = writer.finish();
        assertThat(report.getStringWithoutLengthAscii(writer.offset(), writer.length())
                        .split("\u0001"))
                .contains("381=" + value, "6=" + average);
    }
}
