package meridian.operator.office.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import meridian.operator.office.Refusal;

record Reply(int status, ObjectNode body) {
    static ObjectNode object() {
        return Call.JSON.createObjectNode();
    }

    static Reply ok(ObjectNode body) {
        return new Reply(200, body);
    }

    static Reply created(boolean isNew, ObjectNode body) {
        return new Reply(isNew ? 201 : 200, body.put("repeated", !isNew));
    }

    static Reply of(Refusal refusal) {
        return new Reply(refusal.httpStatus, object().put("code", refusal.code).put("message", refusal.getMessage()));
    }
}
