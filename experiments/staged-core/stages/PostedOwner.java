package meridian.core.stages;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import meridian.core.state.Message;
import meridian.core.state.Order;
import meridian.core.state.OrderStub;
import meridian.core.state.Owner;
import meridian.core.wire.Outlet;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;

/** The owner that the rules see in the {@link BookStage}. It answers from the guess, and posts each call to the account's lane. */
final class PostedOwner implements Owner {
    private final BookStage stage;
    private final int number;
    private int session;
    private int account;
    private int lane;
    private Mailbox mail;

    PostedOwner(BookStage stage, int number) {
        invariant(number < Calls.MOST_OWNERS, "every owner has a twin in the account stage");
        this.stage = stage;
        this.number = number;
    }

    @Override
    public boolean moveToSender(int sessionId) {
        address(sessionId, Guess.account(stage.guess));
        post(Calls.MOVE_TO_SENDER, 0);
        return true;
    }

    @Override
    public void moveTo(Order order) {
        address(order.session(), order.account());
        post(Calls.MOVE_TO, Calls.pair(session, account));
        stage.hints[lane].add(Calls.pair(session, account) << Short.SIZE | order.instrument(), order.orderRef());
    }

    @Override
    public void moveToAccount(int accountId) {
        throw new IllegalStateException("no trader's request makes an order of the venue's own");
    }

    @Override
    public int sessionId() {
        return session;
    }

    @Override
    public int accountId() {
        return account;
    }

    @Override
    public SessionKind kind() {
        return SessionKind.Trader;
    }

    @Override
    public long nextClientOrderId() {
        return stage.clientOrderId;
    }

    @Override
    public RejectReason whyBarred() {
        return Guess.whyBarred(stage.guess);
    }

    @Override
    public int firmBps() {
        return Guess.firmBps(stage.guess);
    }

    /** The order may have ended earlier in the run, and its row have gone to another. */
    @Override
    public boolean find(long orderRef, Order order) {
        return stage.namedRow != NONE && order.moveTo(stage.namedRow).isCalled(session, orderRef);
    }

    @Override
    public boolean hasRoomForOrder() {
        return ask(Guess.ROOM_FOR_ORDER, 0, 0);
    }

    @Override
    public boolean hasRoomForIceberg() {
        return ask(Guess.ROOM_FOR_ICEBERG, 0, 0);
    }

    @Override
    public boolean isLarge() {
        return ask(Guess.LARGE, 0, 0);
    }

    @Override
    public boolean hasFree(int asset, long amount) {
        return ask(Guess.FREE, asset, amount);
    }

    @Override
    public boolean meetsInitial(long cost) {
        return ask(Guess.INITIAL, 0, cost);
    }

    @Override
    public boolean meetsMaintenance(long cost) {
        return ask(Guess.MAINTENANCE, 0, cost);
    }

    @Override
    public void charge(int units) {
        post(Calls.CHARGE, units);
    }

    @Override
    public void chargeUpToBurst(int units) {
        post(Calls.CHARGE_UP_TO_BURST, units);
    }

    @Override
    public void countRequest() {
        post(Calls.COUNT_REQUEST, 0);
    }

    @Override
    public void enrol(long orderRef, long stub) {
        stage.onPlaced(OrderStub.row(stub));
        post(Calls.ENROL, stub, orderRef);
    }

    @Override
    public void strikeOff(long orderRef, long stub) {
        post(Calls.STRIKE_OFF, stub, orderRef);
    }

    @Override
    public void hold(int asset, long change) {
        post(Calls.HOLD, asset, change);
    }

    @Override
    public void credit(int asset, long amount) {
        post(Calls.CREDIT, asset, amount);
    }

    @Override
    public void addRequirement(long amount, long swing) {
        mail.add(Calls.of(Calls.ADD_REQUIREMENT, number, 0, 2 * Long.BYTES), amount);
        mail.add(swing);
    }

    @Override
    public void coverShortfall(int instrument) {
        post(Calls.COVER_SHORTFALL, instrument);
    }

    @Override
    public void tell(Message response) {
        Outlet<?> outlet = (Outlet<?>) response;
        int length = outlet.bytes().length;
        mail.add(
                Calls.of(Calls.TELL, number, Calls.pair(outlet.executionIdAt(), length), length),
                outlet.bytes(),
                0,
                length);
        stage.outputs.addResponse(lane);
    }

    @Override
    public void report(Message fill) {
        post(Calls.REPORT, 0);
        stage.outputs.addReport(lane, (Outlet<?>) fill);
    }

    private void address(int sessionId, int accountId) {
        session = sessionId;
        account = accountId;
        lane = Run.laneOfAccount(account, stage.mail.length);
        mail = stage.mailFor(lane);
    }

    private boolean ask(int question, int asset, long amount) {
        post(Calls.QUESTION, Calls.pair(asset, question), amount);
        return Guess.says(stage.guess, question);
    }

    private void post(int kind, long argument) {
        mail.add(Calls.of(kind, number, argument, 0));
    }

    private void post(int kind, long argument, long word) {
        mail.add(Calls.of(kind, number, argument, Long.BYTES), word);
    }
}
