package meridian.replica.serve;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import meridian.delivery.Outlets;
import meridian.delivery.Question;
import meridian.platform.net.Link;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.protocol.links.AudienceEncoder;
import meridian.protocol.links.QuestionEncoder;
import meridian.replica.serve.PasswordChecks.Result;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One link of one front end's key, in stepped time. */
class GuessLinesTest {
    private static final int HELLO = AudienceEncoder.TEMPLATE_ID;
    private static final int QUESTION = QuestionEncoder.TEMPLATE_ID;
    private static final int CONNECTIONS = 1_000;

    private final GuessLines lines = new GuessLines(CONNECTIONS);
    private final List<Question> questions = new ArrayList<>();
    private final Outlets outlets =
            new Outlets(stub(Network.class, (name, argument) -> null), null, () -> 0, () -> 0, questions::add);
    private final int[] compared = new int[Result.values().length];
    private boolean open = true;
    private Object attachment;
    private final Link link = stub(Link.class, (name, argument) -> switch (name) {
        case "peerId" -> 7;
        case "isOpen" -> open;
        case "close" -> open = false;
        case "attach" -> attachment = argument;
        case "attachment" -> attachment;
        case "queuedBytes" -> 0L;
        default -> null;
    });
    private long nowNanos;
    private long asked;

    private interface Calls {
        Object answer(String method, Object firstArgument);
    }

    @BeforeEach
    void greet() {
        send(HELLO, 0);
    }

    @Test
    void guessesThatAreSpreadOverSessionsAreLimitedTogether() {
        for (int sessionId = 1; sessionId <= 40_000; sessionId++) {
            check(sessionId, Result.WRONG);
        }
        runMillis(1_000);
        assertThat(compared(Result.WRONG)).isBetween(19_000, 20_001);

        runMillis(4_000);
        assertThat(compared(Result.WRONG)).isEqualTo(40_000);
    }

    @Test
    void aCrowdThatMovesAtOnceDoesNotWaitThoughSomeHaveTheirPasswordsWrong() {
        for (int sessionId = 1; sessionId <= 16_000; sessionId++) {
            if (sessionId % 10 == 1) {
                check(sessionId, Result.WRONG);
            }
            check(sessionId, Result.RIGHT);
        }

        assertThat(compared(Result.RIGHT)).isEqualTo(16_000);
    }

    @Test
    void guessesAtASlowHashWaitInLineBeforeTheFirstHasBeenFoundWrong() {
        for (int guess = 0; guess < 200; guess++) {
            check(1, Result.LATER);
        }

        assertThat(compared(Result.LATER)).isLessThanOrEqualTo(33);
    }

    @Test
    void theConnectionsOfASessionWhosePasswordHasChangedDoNotCostTheirFrontEndItsLink() {
        for (int connection = 0; connection < CONNECTIONS; connection++) {
            check(1, Result.WRONG);
        }

        assertThat(open).isTrue();
    }

    private int compared(Result result) {
        return compared[result.ordinal()];
    }

    private void check(int sessionId, Result result) {
        send(QUESTION, ++asked);
        outlets.poll(nowNanos);
        questions.forEach(question -> compare(question, sessionId, result));
        questions.clear();
    }

    private void compare(Question question, int sessionId, Result result) {
        if (lines.takeTurn(question, sessionId, () -> compare(question, sessionId, result))) {
            compared[result.ordinal()]++;
            lines.onCompared(question, sessionId, result);
            if (result != Result.LATER) {
                question.answer(question.body(), 0, 0);
            }
        }
    }

    private void runMillis(int millis) {
        for (int step = 0; step < millis; step++) {
            nowNanos += MILLISECONDS.toNanos(1);
            lines.poll(nowNanos);
        }
    }

    /** As {@code meridian.delivery.Frame} lays it out. */
    private void send(int kind, long first) {
        UnsafeBuffer frame = new UnsafeBuffer(new byte[64]);
        LinkMessages messages = new LinkMessages();
        int length = kind == HELLO
                ? messages.begin(new AudienceEncoder(), frame, 0)
                        .audience((int) first)
                        .limit()
                : messages.begin(new QuestionEncoder(), frame, 0)
                        .questionId(first)
                        .limit();
        CRC32C crc = new CRC32C();
        crc.update(frame.byteArray(), 0, length);
        frame.putInt(length, (int) crc.getValue());
        outlets.onFrame(link, frame, 0, length + Integer.BYTES);
    }

    private static <T> T stub(Class<T> type, Calls calls) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (proxy, method, arguments) -> calls.answer(method.getName(), arguments == null ? null : arguments[0])));
    }
}
