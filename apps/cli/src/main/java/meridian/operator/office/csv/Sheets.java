package meridian.operator.office.csv;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

    private Sheets() {}

    public static Contents accounts(Path file) {
        Sheet sheet =
                Sheet.read(file, List.of("account"), Set.of("account", "clearing", "max_open_orders", "max_icebergs"));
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
        DecimalMark mark = givenMark.orElseGet(() -> DecimalMark.of(sheet.column("amount"), sheet.separator()));
        List<Load.Row> rows = new ArrayList<>();
        Map<String, Long> rowOfReference = new HashMap<>();
        Map<String, Asset> assets = new HashMap<>();
        sheet.forEach(row -> {
            Asset asset = assets.computeIfAbsent(row.text("asset"), catalogue::asset);
            long atoms = Decimals.parse(mark.plain(row.text("amount")), asset.decimals());
            if (atoms == 0) {
                throw new IllegalArgumentException("the amount is 0");
            }
            Booking booking = new Booking(
                    kind(row.text("kind")),
                    row.whole("account"),
                    asset,
                    atoms,
                    Withdrawals.requireNotReserved(row.raw("reference")));
            if (booking.reference().length() > Booking.LONGEST_REFERENCE) {
                throw new IllegalArgumentException(
                        "the reference has over " + Booking.LONGEST_REFERENCE + " characters");
            }
            requireFirst(rowOfReference.putIfAbsent(booking.reference(), row.number()), "reference");
            rows.add(new Load.Row(row.number(), booking));
        });
        return new Contents(sheet, rows);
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
