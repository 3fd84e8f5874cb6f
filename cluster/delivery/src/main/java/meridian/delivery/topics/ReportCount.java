package meridian.delivery.topics;

import java.util.List;
import java.util.stream.IntStream;
import meridian.delivery.Question;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * How far the reports of a session's clearing firm have come. All is 0 if the link has not shown that session's password.
 *
 * @param firmId the firm's first session, whose stream has every report
 * @param lastNumber in that stream
 * @param firstLostReport unless it is 0, the asking session's programs must learn that reports from this number on were lost
 * @param programsTold those that have
 */
public record ReportCount(
        int firmId, long lastReportNumber, long lastNumber, long firstLostReport, List<Integer> programsTold) {
    public static final int TOPIC = Question.FIRST_OWN_TOPIC + 1;
    public static final ReportCount UNKNOWN = new ReportCount(0, 0, 0, 0, List.of());

    private static final int LAST_REPORT_NUMBER = 8;
    private static final int LAST_NUMBER = 16;
    private static final int FIRST_LOST_REPORT = 24;
    private static final int PROGRAMS_TOLD = 32;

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
        return new ReportCount(
                answer.getInt(offset),
                answer.getLong(offset + LAST_REPORT_NUMBER),
                answer.getLong(offset + LAST_NUMBER),
                length < PROGRAMS_TOLD ? 0 : answer.getLong(offset + FIRST_LOST_REPORT),
                IntStream.range(0, (length - PROGRAMS_TOLD) / Integer.BYTES)
                        .mapToObj(index -> answer.getInt(offset + PROGRAMS_TOLD + index * Integer.BYTES))
                        .toList());
    }

    public DirectBuffer encode() {
        UnsafeBuffer answer = new UnsafeBuffer(new byte[PROGRAMS_TOLD + programsTold.size() * Integer.BYTES]);
        answer.putInt(0, firmId);
        answer.putLong(LAST_REPORT_NUMBER, lastReportNumber);
        answer.putLong(LAST_NUMBER, lastNumber);
        answer.putLong(FIRST_LOST_REPORT, firstLostReport);
        for (int index = 0; index < programsTold.size(); index++) {
            answer.putInt(PROGRAMS_TOLD + index * Integer.BYTES, programsTold.get(index));
        }
        return answer;
    }
}
