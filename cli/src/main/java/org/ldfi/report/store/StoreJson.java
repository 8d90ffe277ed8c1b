package org.ldfi.report.store;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.RunNotes;
import org.ldfi.solver.SearchOptions;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON conventions of the output directory: snake_case keys, kebab-case enum values, fault sets as id lists. */
public final class StoreJson {
    public static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    // The manifest holds a whole mesh file in one string.
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength(Integer.MAX_VALUE)
                            .build())
                    .build())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enumNamingStrategy(EnumNamingStrategies.KEBAB_CASE)
            .annotationIntrospector(new NonNullIntrospector())
            .addMixIn(Experiment.class, ExperimentMixIn.class)
            .addMixIn(SearchOptions.class, SearchOptionsMixIn.class)
            .addMixIn(FaultSet.class, FaultSetMixIn.class)
            .addMixIn(Request.class, RequestMixIn.class)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .build();

    /** The evidence digest of every run of real services, as the files hold it. */
    public static final String REAL_SERVICES_DIGEST = formatDigest(RunNotes.EVIDENCE_DIGEST);

    private StoreJson() {}

    /** Returns the label that the files use for {@code value}, such as {@code bugs-found}. */
    public static String toLabel(Enum<?> value) {
        return MAPPER.convertValue(value, String.class);
    }

    /** Formats an evidence digest as the files hold it: JSON numbers do not keep 64 bits in every reader. */
    public static String formatDigest(long digest) {
        return HexFormat.of().toHexDigits(digest);
    }

    /** Jackson would take {@link Experiment#isProbe} for a property. */
    @JsonIgnoreProperties("probe")
    interface ExperimentMixIn {}

    /** The plans that ran and the facts that were reused are in the lineage file. */
    @JsonIgnoreProperties(
            value = {"warmProbes", "warm_probes", "warmLineage", "warm_lineage"},
            allowSetters = true)
    interface SearchOptionsMixIn {}

    abstract static class FaultSetMixIn {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static FaultSet parse(Collection<String> ids) {
            return FaultSet.parse(ids);
        }

        @JsonValue
        abstract List<String> getIds();
    }

    record RequestMixIn(@JsonValue Map<String, String> attributes) {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        RequestMixIn {}
    }
}
