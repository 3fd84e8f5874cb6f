package meridian.delivery;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A question for up to {@code limit} consecutive messages of one stream. Fewer may come than exist. */
public record Replay(int key, long from, int limit) {
    /** A limit that asks only whether the first message can be had. Whoever may not read the stream can tell that by nothing else. */
    public static final int PROBE = 0;

    /** The length of the answer to a probe for a message that is out of reach, which no answer with messages can have. */
    private static final int OUT_OF_REACH_BYTES = Long.BYTES + 1;

    /** A long answer takes a while over two links, and a second copy would take that time from live output. */
    private static final long PATIENCE_NANOS_PER_MESSAGE = 10_000;

    private static final int LIMIT = 4;
    private static final int FROM = 8;
    /** A byte here says that the asker understands a doubtful verdict. Replicas of release 0.4.0 do not look at it. */
    private static final int TAKES_DOUBT = 16;

    /** Hears the messages, and then exactly one end. */
    public interface Reader extends MessageHandler {
        /** If no message came, they cannot be had just now; ask again shortly. */
        void onEnd();

        /** The first message is known not to be had just now. */
        default void onOutOfReach() {
            onEnd();
        }

        /** All who have answered have dropped it, an archive among them. One that is out of reach may still have it. */
        default void onLikelyGone(long oldestInReach) {
            onOutOfReach();
        }

        /** The first message asked for is no longer retained anywhere. */
        void onGone(long oldestRetained);

        /** Once this is false the reader may hear no more. */
        default boolean isWanted() {
            return true;
        }
    }

    /** The answer, as a replica gathers it. */
    public static final class Result implements MessageHandler {
        private final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
        private int length = Long.BYTES;

        @Override
        public void onMessage(int key, long number, DirectBuffer message, int offset, int messageLength) {
            length = Messages.put(bytes, length, key, number, message, offset, messageLength);
        }

        /**
         * Leaves it empty, for another question.
         *
         * @param verdict for a replay, 0 unless the first message asked for is gone, and then the oldest that is not. See also {@link MissedOutput}
         */
        public void answer(Question question, long verdict) {
            bytes.putLong(0, verdict);
            int answerLength = length;
            length = Long.BYTES;
            question.answer(bytes, 0, answerLength);
        }
    }

    public static void answerOutOfReach(Question probe) {
        probe.answer(new UnsafeBuffer(new byte[OUT_OF_REACH_BYTES]), 0, OUT_OF_REACH_BYTES);
    }

    /** In place of the verdict, for {@link Reader#onLikelyGone}. It is 0 if the asker would not understand it. */
    public static long doubtfulVerdict(Question question, long oldestInReach) {
        return question.body().capacity() > TAKES_DOUBT ? -oldestInReach : 0;
    }

    public static Replay decode(DirectBuffer body) {
        return new Replay(body.getInt(0), body.getLong(FROM), body.getInt(LIMIT));
    }

    DirectBuffer encode() {
        UnsafeBuffer body = new UnsafeBuffer(new byte[TAKES_DOUBT + 1]);
        body.putInt(0, key);
        body.putInt(LIMIT, limit);
        body.putLong(FROM, from);
        return body;
    }

    Asker askerFor(Reader reader) {
        return new Asker() {
            private boolean isInDoubt;

            @Override
            public long extraPatienceNanos() {
                return limit * PATIENCE_NANOS_PER_MESSAGE;
            }

            @Override
            public void onAnswer(DirectBuffer answer, int offset, int length) {
                if (length == OUT_OF_REACH_BYTES) {
                    reader.onOutOfReach();
                    return;
                }
                for (int at = offset + Long.BYTES; at < offset + length; at = Messages.next(answer, at)) {
                    Messages.deliver(answer, at, reader);
                }
                reader.onEnd();
            }

            /** One that has been running for longer may still have in memory what the archive has dropped. */
            @Override
            public long oldestKeptIfRefusal(DirectBuffer answer, int offset) {
                isInDoubt |= answer.getLong(offset) < 0;
                return Math.abs(answer.getLong(offset));
            }

            @Override
            public void onRefused(long oldestKept, boolean byAll) {
                if (isInDoubt || !byAll) {
                    reader.onLikelyGone(oldestKept);
                } else {
                    reader.onGone(oldestKept);
                }
            }

            @Override
            public boolean isWanted() {
                return reader.isWanted();
            }
        };
    }
}
