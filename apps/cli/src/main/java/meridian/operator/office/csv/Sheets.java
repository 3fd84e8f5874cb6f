package meridian.operator.office.csv;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.client.Decimals;
import meridian.client.query.ReferenceData.Asset;
import meridian.operator.office.Booking;
import meridian.operator.office.Load;
import meridian.operator.office.NewAccount;
import meridian.operator.office.Withdrawals;
import meridian.operator.venue.Catalogue;
import meridian.protocol.sbe.TransferKind;

/** The two kinds of file that can be loaded. */
public final class Sheets {
    /** Its rows are fit to be sent only if the sheet has no faults. */
    public record Contents(Sheet sheet, List<Load.Row> rows) {}

    /** What a formula that has failed shows, in any language, or a program writes for a value that it lacks. */
    private static final Pattern NO_VALUE = Pattern.compile("(?i)#[^0-9]*|#[A-Z]+/0!|Err:[0-9]{3}|N/A|NaN|NULL|None|0");

    private static final Pattern KIND = Pattern.compile("(?i)deposit|withdraw(al)?");
    private static final Pattern HAS_DIGIT = Pattern.compile("[0-9]");

    /** It shows that amounts have a point, and that the next column has numbers of its own. */
    private static final Pattern POINT_AND_NUMBER = Pattern.compile("[0-9]+\\.[0-9]+,[0-9.]+");

    private Sheets() {}

    public static Contents accounts(Path file) {
        Sheet sheet =
                Sheet.read(file, List.of("account"), Set.of("account", "clearing", "max_open_orders", "max_icebergs"));
        sheet.refuseAboveHeader(row -> row.isWhole("account"));
        List<Load.Row> rows = new ArrayList<>();
        Map<Integer, Long> rowOfAccount = new HashMap<>();
        sheet.forEach(row -> {
            NewAccount account = new NewAccount(
                    row.whole("account"),
                    row.optionalWhole("clearing").orElse(0),
                    row.optionalWhole("max_open_orders").orElse(NewAccount.USUAL_OPEN_ORDERS),
                    row.optionalWhole("max_icebergs").orElse(NewAccount.USUAL_ICEBERGS));
            requireFirst(rowOfAccount.putIfAbsent(account.accountId(), row.number()), "account");
            rows.add(new Load.Row(row.number(), account));
        });
        return new Contents(sheet, rows);
    }

    /** @param givenMark empty if the amounts are to show it */
    public static Contents transfers(Path file, Catalogue catalogue, Optional<DecimalMark> givenMark) {
        List<String> columns = List.of("kind", "account", "amount", "asset", "reference");
        Sheet sheet = Sheet.read(file, columns, Set.copyOf(columns));
        sheet.refuseAboveHeader(Sheets::looksLikeATransfer);
        DecimalMark mark = givenMark.orElseGet(() -> DecimalMark.of(sheet.column("amount")));
        boolean hasNoDecimalComma = givenMark.equals(Optional.of(DecimalMark.POINT))
                || sheet.hasRow(
                        row -> POINT_AND_NUMBER.matcher(withNextCell(row)).matches());
        List<Load.Row> rows = new ArrayList<>();
        Map<String, Long> rowOfReference = new HashMap<>();
        Map<String, Asset> assets = new HashMap<>();
        sheet.forEach(row -> {
            Asset asset = assets.computeIfAbsent(row.text("asset"), catalogue::asset);
            requireWholeAmount(row, hasNoDecimalComma);
            long atoms = Decimals.parse(mark.plain(row.text("amount")), asset.decimals());
            if (atoms == 0) {
                throw new IllegalArgumentException("the amount is 0");
            }
            Booking booking = new Booking(kind(row.text("kind")), customerIn(row), asset, atoms, referenceIn(row));
            if (booking.reference().length() > Booking.LONGEST_REFERENCE) {
                throw new IllegalArgumentException(
                        "the reference has over " + Booking.LONGEST_REFERENCE + " characters");
            }
            requireFirst(rowOfReference.putIfAbsent(booking.reference(), row.number()), "reference");
            rows.add(new Load.Row(row.number(), booking));
        });
        return new Contents(sheet, rows);
    }

    /** Even one with a mistake in it. */
    private static boolean looksLikeATransfer(Sheet.Cells row) {
        return Stream.of(
                                KIND.matcher(row.raw("kind").strip()).matches(),
                                row.isWhole("account"),
                                HAS_DIGIT.matcher(row.raw("amount")).find())
                        .filter(sign -> sign)
                        .count()
                >= 2;
    }

    /** A comma that is typed without quotes cuts an amount in two. If the row leaves out a last column, it has no cell too many. */
    private static void requireWholeAmount(Sheet.Cells row, boolean hasNoDecimalComma) {
        String joined = withNextCell(row);
        if (DecimalMark.POINT.reads(joined) || (!hasNoDecimalComma && DecimalMark.COMMA.reads(joined))) {
            throw new IllegalArgumentException(
                    "the amount can be " + Sheet.quote(row.text("amount")) + " or, with the next cell, "
                            + Sheet.quote(joined) + ". Write it with a decimal point and no comma, as in 2500.00"
                            + (DecimalMark.POINT.reads(joined) ? "" : ", or give --decimal point"));
        }
    }

    private static String withNextCell(Sheet.Cells row) {
        return row.joinedAfter("amount").map(other -> other.text("amount")).orElse("");
    }

    /** A formula gives 0 for an empty cell. */
    private static int customerIn(Sheet.Cells row) {
        int accountId = row.whole("account");
        if (accountId == 0) {
            throw new IllegalArgumentException(
                    "account 0 is the venue's fee balance, and no customer. Use 'meridian deposit' or 'withdraw' for that");
        }
        return accountId;
    }

    private static String referenceIn(Sheet.Cells row) {
        String reference = row.raw("reference");
        if (NO_VALUE.matcher(reference).matches()) {
            throw new IllegalArgumentException("the reference " + Sheet.quote(reference)
                    + " stands for a missing value, so the row would be paid again once it is mended");
        }
        return Withdrawals.requireNotReserved(reference);
    }

    private static TransferKind kind(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "deposit" -> TransferKind.Deposit;
            case "withdrawal", "withdraw" -> TransferKind.Withdrawal;
            default ->
                throw new IllegalArgumentException("the kind " + Sheet.quote(text) + " must be deposit or withdrawal");
        };
    }

    /** The venue would take the second for a repeat, although it may be meant as another. */
    private static void requireFirst(Long earlierRow, String column) {
        if (earlierRow != null) {
            throw new IllegalArgumentException("row " + earlierRow + " has the same " + column);
        }
    }
}
