package meridian.delivery.topics;

import meridian.delivery.Question;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * How far the reports of a session's clearing firm have come. All is 0 if the link has not shown that session's password.
 *
 * @param firmId the firm's first session, whose stream has every report
 * @param lastNumber in that stream
 */
public record ReportCount(int firmId, long lastReportNumber, long lastNumber) {
    public static final int TOPIC = Question.FIRST_OWN_TOPIC + 1;
    public static final ReportCount UNKNOWN = new ReportCount(0, 0, 0);

    private static final int LAST_REPORT_NUMBER = 8;
    private static final int LAST_NUMBER = 16;
    private static final int BYTES = 24;

    public static DirectBuffer question(int sessionId) {
        UnsafeBuffer body = new UnsafeBuffer(new byte[Integer.BYTES]);
        body.putInt(0, sessionId);
        return body;
    }

    public static int sessionId(Question question) {
        return question.body().getInt(0);
    }

    public static ReportCount decode(DirectBuffer answer, int offset) {
        return new ReportCount(
                answer.getInt(offset),
                answer.getLong(offset + LAST_REPORT_NUMBER),
                answer.getLong(offset + LAST_NUMBER));
    }

    public DirectBuffer encode() {
        UnsafeBuffer answer = new UnsafeBuffer(new byte[BYTES]);
        answer.putInt(0, firmId);
        answer.putLong(LAST_REPORT_NUMBER, lastReportNumber);
        answer.putLong(LAST_NUMBER, lastNumber);
        return answer;
    }
}
