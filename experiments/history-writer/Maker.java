package meridian.history.rows;

import java.util.Collections;
import meridian.history.sql.HistoryWriter;
import meridian.history.sql.Sql;

/**
 * Writes makers whose 400 orders share so many fills and are then cancelled, and times a page of 50 orders. Arguments: the counts of fills.
 * With -Damend=N every Nth fill is followed by an amendment.
 */
public final class Maker {
    private static final int ORDERS = 400;
    private static long sequence;
    private static Batch batch = new Batch(Batch.NOTHING);

    public static void main(String[] arguments) throws Exception {
        int amend = Integer.getInteger("amend", Integer.MAX_VALUE);
        try (HistoryWriter writer = new HistoryWriter(Write.DATABASE, 1)) {
            batch.extendThrough(0, 0);
            send(writer);
            for (int account = 1; account <= arguments.length; account++) {
                for (int order = 1; order <= ORDERS; order++) {
                    event(account, order, "Accepted").add(1_000_000_000).add(7).add(1).add("Buy").add("Limit").add("PostOnly").addNulls(1).add(0).addNulls(4);
                }
                for (long fill = 1; fill <= Long.parseLong(arguments[account - 1]); fill++) {
                    next().row(Table.FILLS).add(sequence).add(account).add(account).add(1 + fill % ORDERS).add(1).add("Buy").add("Maker")
                            .add(7).add(1).add(1).add(1).add(-7).add(0).add(1).add(2).add(1).add(7);
                    if (fill % amend == 0) {
                        event(account, 1 + fill / amend % ORDERS, "Replaced").add(1_000_000_000).add(8).addNulls(10);
                    }
                    if (batch.rowCount() >= 50_000) {
                        send(writer);
                    }
                }
                for (int order = 1; order <= ORDERS; order++) {
                    event(account, order, "Cancelled").add(1).addNulls(5).add("Requested").addNulls(5);
                }
                send(writer);
                try (Sql sql = Write.DATABASE.connectToServe()) {
                    var who = Collections.nCopies(15, account);
                    System.out.println(arguments[account - 1] + " fills, median and slowest ms: orders " + Read.time(sql, who, history -> history.endedOrders(Read.BOOKS, Read.ALL, Read.PAGE))
                            + "; fills " + Read.time(sql, who, history -> history.fills(Read.BOOKS, null, Read.PAGE)));
                }
            }
        }
    }

    private static Batch next() {
        batch.extendThrough(++sequence, 1_800_000_000_000_000_000L + sequence * 10_000);
        return batch;
    }

    private static Rows event(int account, long order, String event) {
        return next().row(Table.ORDER_EVENTS).add(account).add(account).add(order).add(event);
    }

    private static void send(HistoryWriter writer) throws Exception {
        Write.setFinalVersion(batch, 6);
        writer.append(batch);
        batch = new Batch(sequence);
    }
}
