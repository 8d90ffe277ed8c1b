package org.ldfi.lineage;

import java.util.Objects;
import java.util.stream.Collectors;
import org.ldfi.model.Cause;
import org.ldfi.model.TraceNode;

/** Tells the causes in database commands of one name apart by their tables. Fault ids hold no table, so stored findings still replay. */
public final class CommandTables {
    private static final String GROUP_PREFIX = "(table) ";
    private static final String SUBJECT_SEPARATOR = " on ";

    private CommandTables() {}

    /** Returns the {@code group} of the attempt of a command on {@code table}. */
    public static String formatGroup(String table) {
        return GROUP_PREFIX + table;
    }

    /** Returns {@code cause} with the tables of the failed commands that its subject names. All commands are children of {@code root}. */
    static Cause addTables(Cause cause, TraceNode root) {
        String tables = root.getChildren().stream()
                .filter(attempt -> Objects.toString(attempt.getGroup(), "").startsWith(GROUP_PREFIX)
                        && FailureTracer.isFailure(attempt.getResult())
                        && SpanNames.maskIds(attempt.getName()).equals(cause.subject()))
                .map(attempt -> Objects.requireNonNull(attempt.getGroup()).substring(GROUP_PREFIX.length()))
                .distinct()
                .sorted()
                .collect(Collectors.joining("+"));
        return tables.isEmpty()
                ? cause
                : cause.refine(cause.service(), cause.subject() + SUBJECT_SEPARATOR + tables, cause.mechanism());
    }

    /** Returns the subject of {@code cause} without what {@link #addTables} has added. */
    public static String removeTables(Cause cause) {
        String subject = cause.subject();
        return subject.contains(".tcp.") ? subject.split(SUBJECT_SEPARATOR, 2)[0] : subject;
    }
}
