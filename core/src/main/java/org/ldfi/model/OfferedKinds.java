package org.ldfi.model;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The kinds of fault that one type of target can inject.
 *
 * @param targetType the type's name in messages
 * @param defaults the kinds of a campaign that names none
 * @param declarable further kinds, which a campaign must name and the target must declare
 */
public record OfferedKinds(
        String targetType, List<FaultKind> kinds, List<FaultKind> defaults, List<FaultKind> declarable) {
    public static final OfferedKinds EMULATED =
            new OfferedKinds("a mesh of version 1", FaultKind.EMULATED, FaultKind.DEFAULTS);

    public static final OfferedKinds COMMAND = new OfferedKinds(
            "a target command",
            FaultKind.EMULATED,
            FaultKind.DEFAULTS,
            List.of(
                    FaultKind.ERROR,
                    FaultKind.HANG,
                    FaultKind.ZONE_OUTAGE,
                    FaultKind.HOST_OUTAGE,
                    FaultKind.SERVICE_ERROR,
                    FaultKind.SERVICE_DELAY));

    public static final OfferedKinds PROXIED =
            new OfferedKinds("a services file", FaultKind.PROXIED, FaultKind.SERVICE_DEFAULTS);

    private static final String ALL = "all";
    private static final String DEFAULT = "default";

    public OfferedKinds(String targetType, List<FaultKind> kinds, List<FaultKind> defaults) {
        this(targetType, kinds, defaults, List.of());
    }

    /** Returns the kinds that {@code labels} name. A label is that of a kind, {@code default} or {@code all}. */
    public List<FaultKind> selectKinds(List<String> labels) {
        return labels.stream()
                .flatMap(label -> switch (label) {
                    case ALL -> kinds.stream();
                    case DEFAULT -> defaults.stream();
                    default -> Stream.of(checkKind(FaultKind.parse(label)));
                })
                .toList();
    }

    /** Returns {@code kind}, or throws an {@link InputException} if it is not offered. */
    public FaultKind checkKind(FaultKind kind) {
        if (!kinds.contains(kind) && !declarable.contains(kind)) {
            throw new InputException(targetType + " cannot inject '" + kind.getLabel() + "' faults; it offers "
                    + Stream.concat(kinds.stream(), declarable.stream())
                            .map(FaultKind::getLabel)
                            .collect(Collectors.joining(", ")));
        }
        return kind;
    }
}
