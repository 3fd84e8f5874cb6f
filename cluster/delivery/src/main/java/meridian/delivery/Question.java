package meridian.delivery;

import meridian.protocol.links.QuestionDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A front end's question, as a replica has it. It must be answered, now or later, for as long as it is wanted. */
public final class Question {
    /** The body is a {@link Replay}. */
    public static final int REPLAY = 0;

    /** The body is a {@link LoginClaim}, and the answer a {@link LoginVerdict}. */
    public static final int LOGIN = 1;

    /** The body is empty, and the answer a {@link Lag}. */
    public static final int LAG = 2;

    /** A role numbers its own topics from here. */
    public static final int FIRST_OWN_TOPIC = 16;

    private final Outlet outlet;
    private final long id;
    private final long leastSequence;
    private final int topic;
    private final UnsafeBuffer body;

    Question(Outlet outlet, Frame frame) {
        this.outlet = outlet;
        QuestionDecoder asked = frame.as(new QuestionDecoder());
        id = asked.questionId();
        leastSequence = asked.leastSequence();
        topic = asked.topic();
        body = new UnsafeBuffer(new byte[frame.bodyLength()]);
        body.putBytes(0, frame.bytes(), frame.bodyOffset(), frame.bodyLength());
    }

    public int topic() {
        return topic;
    }

    /** The node whose key the asker holds, or 0 in a cluster without keys. */
    public int frontEndId() {
        return outlet.link().peerId();
    }

    public boolean mayComeFrom(int nodeId, int start) {
        return outlet.link().maySpeakFor(nodeId) && outlet.belongsTo(start);
    }

    /** Whether its link is sent what is {@linkplain Outlets#sendTo sent to} these. */
    public boolean comesFrom(int audience, int start) {
        return outlet.audience() == audience && outlet.belongsTo(start);
    }

    /** It fills the buffer, and may be kept. */
    public DirectBuffer body() {
        return body;
    }

    /** False once the other replica has answered, or the front end has given up or gone. */
    public boolean isWanted() {
        return outlet.awaits(this);
    }

    /** Whether an answer that can wait should. It would hold up all of the front end's output, and a link that overflows is closed. */
    public boolean isLinkBackedUp() {
        return outlet.isBackedUp();
    }

    /** Not to be called in the middle of a record's output. The answer must be certified, and under 16 MiB. */
    public void answer(DirectBuffer answer, int offset, int length) {
        outlet.answer(this, answer, offset, length);
    }

    /** The asker has shown this session's password on this link. */
    public void notePasswordShown(int sessionId, long passwordMark) {
        outlet.passwordsShown.put(sessionId, (Long) passwordMark);
    }

    public boolean followsPassword(int sessionId, long passwordMark) {
        return Long.valueOf(passwordMark).equals(outlet.passwordsShown.get(sessionId));
    }

    /** For a role that has links {@linkplain Outlets#forgetPassword forget} a password when it changes. */
    public boolean followsPassword(int sessionId) {
        return outlet.passwordsShown.containsKey(sessionId);
    }

    public boolean sharesLinkWith(Question other) {
        return outlet == other.outlet;
    }

    public void leaveUnanswered() {
        outlet.forget(this);
    }

    public void hangUp() {
        outlet.close();
    }

    long id() {
        return id;
    }

    long leastSequence() {
        return leastSequence;
    }
}
