package meridian.operator.office.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import meridian.client.query.ReferenceData;
import meridian.client.query.ReferenceData.Asset;
import meridian.operator.office.Booking;
import meridian.operator.office.Load;
import meridian.operator.office.NewAccount;
import meridian.operator.venue.Catalogue;
import meridian.protocol.sbe.TransferKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SheetsTest {
    private static final Asset USD = new Asset(1, "USD", 6);
    private static final Catalogue CATALOGUE = new Catalogue(new ReferenceData(0, 0, List.of(USD), List.of(), null));
    private static final String HEADER = "kind,account,amount,asset,reference\n";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                HEADER + "deposit,11,2500.5,USD,wire-1",
                HEADER + "deposit, 11, \"2,500.50\", usd, wire-1\n,,,,\n\n",
                "\uFEFFKind;Account;Amount;Asset;Reference\r\nDeposit;11;2.500,50;USD;wire-1\r\n",
                "sep=;\n\"Deposits; January\"\n\n\"reference\";asset;amount;account;kind;note\nwire-1;USD;2\u00A0500,5;11;deposit;\"a\nb\"",
                "kind\taccount\tamount\tasset\treference\ndeposit\t11\t2'500.50\tUSD\twire-1"
            })
    void aFileMeansTheSameHoweverItWasSaved(String text) throws IOException {
        Sheets.Contents contents = transfers(text, Optional.empty());

        assertThat(contents.sheet().faults()).isEmpty();
        assertThat(contents.rows())
                .extracting(Load.Row::change)
                .containsExactly(new Booking(TransferKind.Deposit, 11, USD, 2_500_500_000L, "wire-1"));
    }

    @Test
    void anAmountThatCanMeanTwoThingsNeedsTheMark() throws IOException {
        String text = HEADER.replace(',', ';') + "deposit;11;1.500;USD;wire-1\ndeposit;11;7;USD;wire-2";

        assertThatThrownBy(() -> transfers(text, Optional.empty()))
                .hasMessageContaining("1.500 or 1500; give --decimal");
        assertThat(firstAmount(transfers(text, Optional.of(DecimalMark.COMMA)))).isEqualTo(1_500_000_000L);
        assertThat(firstAmount(transfers(text, Optional.of(DecimalMark.POINT)))).isEqualTo(1_500_000L);
    }

    @Test
    void amountsOfBothKindsAreNotMixed() throws IOException {
        String text = HEADER.replace(',', ';') + "deposit;11;1.5;USD;wire-1\ndeposit;11;1,5;USD;wire-2";

        assertThat(transfers(text, Optional.empty()).sheet().faults()).containsOnlyKeys(3L);
    }

    @Test
    void everyBadRowIsNamedAsTheSpreadsheetNumbersIt() throws IOException {
        var faults = transfers(HEADER + """
                        deposit,11,5,USD,wire-1

                        deposit,11,5,USD,wire-1
                        deposit,11,1,500,USD,wire-2
                        deposit,11,-5,USD,wire-3
                        deposit,11,1.23457E+11,USD,wire-4
                        deposit,11,5,USD,1.23457E+11
                        deposit,11,0.0000001,USD,wire-5
                        deposit,11,5,EUR,wire-6
                        refund,11,5,USD,wire-7
                        deposit,,5,USD,wire-8
                        deposit,11,5,USD
                        """, Optional.empty()).sheet().faults();

        assertThat(faults).containsOnlyKeys(4L, 5L, 6L, 7L, 8L, 9L, 10L, 11L, 12L, 13L);
        assertThat(faults.values())
                .zipSatisfy(
                        List.of(
                                "row 2 has the same reference",
                                "6 cells",
                                "no minus",
                                "exponent",
                                "how a spreadsheet shortens",
                                "6 decimal places",
                                "no asset 'EUR'",
                                "deposit or withdrawal",
                                "no account",
                                "cannot be blank"),
                        (fault, words) -> assertThat(fault).contains(words));
    }

    @Test
    void aRowAboveTheHeaderIsNoTitle() throws IOException {
        String rows = "Deposits,January 2027,Bank\nRows,2\ndeposit,11,5,USD,wire-1\ndepsit,12,5,USD,\n";

        assertThat(transfers(rows + HEADER, Optional.empty()).sheet().faults()).containsOnlyKeys(3L, 4L);
        assertThat(Sheets.accounts(save("Customers\n21\n22\naccount")).sheet().faults())
                .containsOnlyKeys(2L, 3L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "kind,account,asset,reference,amount,note\ndeposit,11,USD,wire-1,2,500.50",
                "kind,account,asset,reference,amount,note\ndeposit,11,USD,wire-1,2500,5",
                "kind,account,asset,reference,amount,note,by\ndeposit,11,USD,wire-1,1,200,000",
                "kind,account,asset,amount,reference,note\ndeposit,11,USD,2,500.50,wire-1",
                "kind,account,asset,amount,reference,note\ndeposit,11,USD,1,2534,wire-1",
                "kind,account,asset,amount,reference,note\ndeposit,11,USD,2500,50,wire-1\ndeposit,11,USD,2.5,wire-2,rent"
            })
    void anAmountThatItsCommaHasCutInTwoIsNamed(String text) throws IOException {
        assertThat(transfers(text, Optional.empty()).sheet().faults().get(2L)).contains("with the next cell");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "kind,account,asset,amount,reference\ndeposit,11,USD,2,500",
                "kind,account,asset,amount,reference,note\ndeposit,11,USD,2,500,",
                "kind,account,asset,amount,reference,note\ndeposit,11,USD,2,4711,rent\ndeposit,11,USD,2.50,4712,rent",
                "kind,account,asset,reference,amount,fee\ndeposit,11,USD,a,2,1\ndeposit,11,USD,b,2.50,1",
                "kind;account;asset;reference;amount;fee\ndeposit;11;USD;a;2;500"
            })
    void aNumberBesideAWholeAmountIsOtherwiseLeftAlone(String text) throws IOException {
        Sheets.Contents contents = transfers(text, Optional.empty());

        assertThat(contents.sheet().faults()).isEmpty();
        assertThat(firstAmount(contents)).isEqualTo(2_000_000L);
    }

    @Test
    void commasBetweenCellsDoNotSayWhatAPointMeans() {
        assertThatThrownBy(() -> transfers(HEADER + "deposit,11,1.500,USD,wire-1", Optional.empty()))
                .hasMessageContaining("1.500 or 1500; give --decimal");
    }

    @ParameterizedTest
    @ValueSource(strings = {"#N/A", "#REF!", "#DIV/0!", "#NAME?", "#BEZUG!", "#NV", "######", "Err:502", "0", "null"})
    void aMissingValueIsNoReference(String reference) throws IOException {
        String rows = "deposit,11,5,USD," + reference + "\ndeposit,11,5,USD,#4711";

        assertThat(transfers(HEADER + rows, Optional.empty()).sheet().faults()).containsOnlyKeys(2L);
    }

    @Test
    void accountZeroIsNoCustomer() throws IOException {
        assertThat(transfers(HEADER + "deposit,0,5,USD,wire-1", Optional.empty())
                        .sheet()
                        .faults()
                        .get(2L))
                .contains("no customer");
    }

    @Test
    void aFileThatCannotBeReadSaysWhy() {
        assertThatThrownBy(() -> transfers("deposit,11,5,USD,wire-1", Optional.empty()))
                .hasMessageContaining("needs a header");
        assertThatThrownBy(() -> transfers(HEADER + "deposit,11,5,USD,\"wire-1\ndeposit", Optional.empty()))
                .hasMessageContaining("quote out of place");
        assertThatThrownBy(() -> transfers("amount," + HEADER, Optional.empty()))
                .hasMessageContaining("amount twice");
    }

    @Test
    void anAccountHasTheUsualTermsUnlessItsRowGivesOthers() throws IOException {
        Sheets.Contents contents = Sheets.accounts(save("Account;Name;Max open orders\n21;\"Ng, A\";\n22;B;50\n21;C;"));

        assertThat(contents.rows())
                .extracting(Load.Row::change)
                .containsExactly(new NewAccount(21, 0, 1_000, 100), new NewAccount(22, 0, 50, 100));
        assertThat(contents.sheet().faults()).containsOnlyKeys(4L);
        assertThat(contents.sheet().unreadColumns()).containsExactly("'name'");
    }

    private static long firstAmount(Sheets.Contents contents) {
        return ((Booking) contents.rows().get(0).change()).atoms();
    }

    private Sheets.Contents transfers(String text, Optional<DecimalMark> mark) throws IOException {
        return Sheets.transfers(save(text), CATALOGUE, mark);
    }

    private Path save(String text) throws IOException {
        return Files.writeString(directory.resolve("sheet.csv"), text);
    }
}
