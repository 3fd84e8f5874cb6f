package meridian.delivery.orders;

/** A replay that a desk asks for together with a login. A gateway replica answers once that login has given the desk the session. */
public final class ReplayAfterLogin {
    public static final int TOPIC = MayMove.TOPIC + 1;

    private ReplayAfterLogin() {}
}
