package meridian.delivery.topics;

import java.util.Map;
import java.util.TreeMap;
import meridian.delivery.Question;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * How far the reports of a session's clearing firm have come. All is 0 if the link has not shown that session's password.
 *
 * @param firmId the firm's first session, whose stream has every report
 * @param lastNumber in that stream
 * @param firstLostReport unless it is 0, the asking session's programs must learn that reports from this number on were lost
 * @param programsTold those that have, each with the number that takes its place. Once the loss is older than the retention period, the number for
 *     all others is here too, as that of program 0
 */
public record ReportCount(
        int firmId, long lastReportNumber, long lastNumber, long firstLostReport, Map<Integer, Long> programsTold) {
    public static final int TOPIC = Question.FIRST_OWN_TOPIC + 1;
    public static final ReportCount UNKNOWN = new ReportCount(0, 0, 0, 0, Map.of());

    private static final int LAST_REPORT_NUMBER = 8;
    private static final int LAST_NUMBER = 16;
    private static final int FIRST_LOST_REPORT = 24;
    private static final int PROGRAMS_TOLD = 32;
    private static final int PROGRAM_BYTES = Integer.BYTES + Long.BYTES;

    public static DirectBuffer question(int sessionId) {
        UnsafeBuffer body = new UnsafeBuffer(new byte[Integer.BYTES]);
        body.putInt(0, sessionId);
        return body;
    }

    public static int sessionId(Question question) {
        return question.body().getInt(0);
    }

    /** A replica of release 0.4.0 leaves out the last two fields, and its front ends ignore them. */
    public static ReportCount decode(DirectBuffer answer, int offset, int length) {
        Map<Integer, Long> programsTold = new TreeMap<>();
        for (int at = offset + PROGRAMS_TOLD; at + PROGRAM_BYTES <= offset + length; at += PROGRAM_BYTES) {
            programsTold.put(answer.getInt(at), answer.getLong(at + Integer.BYTES));
        }
        return new ReportCount(
                answer.getInt(offset),
                answer.getLong(offset + LAST_REPORT_NUMBER),
                answer.getLong(offset + LAST_NUMBER),
                length < PROGRAMS_TOLD ? 0 : answer.getLong(offset + FIRST_LOST_REPORT),
                programsTold);
    }

    /** 0 if that program has learnt of every loss. */
    public long firstLostReportOf(int program) {
        return programsTold.getOrDefault(program, programsTold.getOrDefault(0, firstLostReport));
    }

    public DirectBuffer encode() {
        UnsafeBuffer answer = new UnsafeBuffer(new byte[PROGRAMS_TOLD + programsTold.size() * PROGRAM_BYTES]);
        answer.putInt(0, firmId);
        answer.putLong(LAST_REPORT_NUMBER, lastReportNumber);
        answer.putLong(LAST_NUMBER, lastNumber);
        answer.putLong(FIRST_LOST_REPORT, firstLostReport);
        int at = PROGRAMS_TOLD;
        for (Map.Entry<Integer, Long> program : programsTold.entrySet()) {
            answer.putInt(at, program.getKey());
            answer.putLong(at + Integer.BYTES, program.getValue());
            at += PROGRAM_BYTES;
        }
        return answer;
    }
}
