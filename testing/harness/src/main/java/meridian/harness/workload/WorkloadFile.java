package meridian.harness.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.util.stream.Collectors;
import meridian.platform.config.TextFile;

/** Workloads as TOML. */
public final class WorkloadFile {
    private static final TomlMapper TOML = TomlMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
            .build();

    private WorkloadFile() {}

    /** @throws WorkloadException if a key is unknown or a value makes no sense */
    public static Workload parse(String toml) {
        TypedCounts.check(toml);
        try {
            return TOML.readValue(toml, Workload.class);
        } catch (UnrecognizedPropertyException e) {
            throw new WorkloadException(place(e) + "unknown key; use one of " + e.getKnownPropertyIds());
        } catch (JsonMappingException e) {
            String complaint =
                    e.getCause() instanceof WorkloadException own ? own.getMessage() : e.getOriginalMessage();
            throw new WorkloadException(place(e) + complaint);
        } catch (JsonProcessingException e) {
            throw new WorkloadException("not valid TOML: " + e.getMessage()
                    + TextFile.hintAt(
                            toml, e.getLocation() == null ? 0 : e.getLocation().getLineNr()));
        }
    }

    public static String format(Workload workload) throws JsonProcessingException {
        return TOML.writeValueAsString(workload);
    }

    private static String place(JsonMappingException e) {
        return e.getPath().isEmpty()
                ? ""
                : e.getPath().stream()
                        .map(step -> step.getIndex() < 0 ? step.getFieldName() : "number " + (step.getIndex() + 1))
                        .collect(Collectors.joining(", ", "", ": "));
    }
}
