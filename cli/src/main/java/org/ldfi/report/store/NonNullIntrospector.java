package org.ldfi.report.store;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.lang.reflect.RecordComponent;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.solver.SearchOptions;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;

/**
 * Makes Jackson require every record component that is not an {@link OptionalKey}, and refuse {@code null} as a component
 * that is not {@link Nullable} and as an element of one.
 */
final class NonNullIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;
    /** The model cannot use this package's annotation. */
    private static final Map<Class<?>, Set<String>> OPTIONAL_MODEL_KEYS = Map.of(
            Cause.class,
            Set.of("endpoint", "result", "formerId", "otherIds"),
            Experiment.class,
            Set.of("probeId"),
            FaultFilter.class,
            Set.of("given"),
            SearchOptions.class,
            Set.of("warmProbes", "auditBudgetMs", "avoidsProbes", "warmLineage"));

    @Override
    public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated member) {
        RecordComponent component = findComponent(member);
        if (component == null) {
            return super.findSetterInfo(config, member);
        }
        if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
            return JsonSetter.Value.construct(Nulls.SET, Nulls.FAIL);
        }
        return JsonSetter.Value.construct(isOptional(component) ? Nulls.AS_EMPTY : Nulls.FAIL, Nulls.FAIL);
    }

    @Override
    public @Nullable Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
        RecordComponent component = findComponent(member);
        if (component == null) {
            return super.hasRequiredMarker(config, member);
        }
        return !isOptional(component);
    }

    private static boolean isOptional(RecordComponent component) {
        return component.isAnnotationPresent(OptionalKey.class)
                || OPTIONAL_MODEL_KEYS
                        .getOrDefault(component.getDeclaringRecord(), Set.of())
                        .contains(component.getName());
    }

    private static @Nullable RecordComponent findComponent(Annotated member) {
        return member instanceof AnnotatedParameter parameter
                        && parameter.getDeclaringClass().isRecord()
                ? parameter.getDeclaringClass().getRecordComponents()[parameter.getIndex()]
                : null;
    }
}
