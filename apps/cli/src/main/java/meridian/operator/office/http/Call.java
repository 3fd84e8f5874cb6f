package meridian.operator.office.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.client.Decimals;
import meridian.client.query.ReferenceData.Asset;
import meridian.operator.office.Errand;
import meridian.operator.office.Refusal;

/**
 * One request of a member of staff.
 *
 * @param name what its path names, such as an account
 * @param fields its body, or for a GET its query
 */
record Call(Errand errand, String name, String idempotencyKey, JsonNode fields) {
    static final ObjectMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private static final int MOST_ATTEMPTS = 1_000_000_000;
    private static final Pattern WHOLE = Pattern.compile("[0-9]{1,10}");
    private static final Pattern AMOUNT = Pattern.compile("[0-9]{1,20}(\\.[0-9]{1,20})?");

    static JsonNode parse(String body) {
        try {
            JsonNode fields = JSON.readTree(body.isBlank() ? "{}" : body);
            if (!fields.isObject()) {
                throw Refusal.invalid("the body must be a JSON object");
            }
            return fields;
        } catch (JsonProcessingException e) {
            throw Refusal.invalid("the body is not JSON: " + e.getOriginalMessage());
        }
    }

    /** A misspelt field must not pass for one that was left out. */
    void allowOnly(List<String> names) {
        fields.fieldNames().forEachRemaining(field -> {
            if (!names.contains(field)) {
                throw Refusal.invalid("there is no field '" + field + "' here; there are " + names);
            }
        });
    }

    /** The same for every copy of this request, however it spells its fields. It must never change, or a refusal would be forgotten. */
    String identity(List<String> namingFields) {
        return Stream.concat(
                        Stream.of(name, idempotencyKey, Integer.toString(whole("attempt", 1, MOST_ATTEMPTS, 1))),
                        namingFields.stream()
                                .map(field -> plainest(fields.path(field).asText())))
                .collect(Collectors.joining("\t"));
    }

    private static String plainest(String value) {
        return AMOUNT.matcher(value).matches()
                ? new BigDecimal(value).stripTrailingZeros().toPlainString()
                : value.toUpperCase(Locale.ROOT);
    }

    String text(String field) {
        if (!fields.path(field).isTextual()) {
            throw Refusal.invalid("give '" + field + "' as a string");
        }
        return fields.get(field).textValue();
    }

    boolean isTrue(String field) {
        if (fields.has(field) && !fields.get(field).isBoolean()) {
            throw Refusal.invalid("give '" + field + "' as true or false");
        }
        return fields.path(field).booleanValue();
    }

    int whole(String field, int least, int most) {
        String text = fields.path(field).asText();
        long number = WHOLE.matcher(text).matches() ? Long.parseLong(text) : -1;
        if (number < least || number > most) {
            throw Refusal.invalid("give '" + field + "' as a whole number from " + least + " to " + most);
        }
        return (int) number;
    }

    int whole(String field, int least, int most, int usual) {
        return fields.has(field) ? whole(field, least, most) : usual;
    }

    long recordNumber(String field) {
        String text = fields.path(field).asText();
        if (!text.matches("[1-9][0-9]{0,17}")) {
            throw Refusal.invalid("give '" + field + "' as a positive whole number");
        }
        return Long.parseLong(text);
    }

    /** A JSON number may have been rounded on its way. */
    long atomsOf(Asset asset) {
        String amount = text("amount");
        long atoms = AMOUNT.matcher(amount).matches() ? Decimals.parse(amount, asset.decimals()) : 0;
        if (atoms == 0) {
            throw Refusal.invalid("give 'amount' as a positive decimal, such as \"2500.50\"");
        }
        return atoms;
    }
}
