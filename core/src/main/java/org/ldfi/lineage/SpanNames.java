package org.ldfi.lineage;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;

/** The naming conventions of the mesh format. A name that does not follow them is returned whole. */
public final class SpanNames {
    /** A segment of a call's name that is a number or a long word with two digits, or a query's value with a digit. */
    private static final Pattern ID_SEGMENT =
            Pattern.compile("(?<=\\.)(?:[0-9]+|(?=[^.=]*[0-9]{2})[^.=]{4,})(?=\\.|$)|(?<==)[^.]*[0-9][^.]*");

    /** A segment such as {@code h264}. It may be an id, but two defects must not share a cause. */
    private static final Pattern NUMBERED_WORD = Pattern.compile("[A-Za-z]+[0-9]+[A-Za-z]*");

    /** What the proxies add to the names of racing calls. Whether a campaign sees the race must not change the id of a cause. */
    private static final Pattern FIELD_SUFFIX =
            Pattern.compile("\\.-(?:header-[\\w-]+|target[0-9]+|body[0-9]+)=(?:[0-9a-f]{8}|_)");

    private SpanNames() {}

    /**
     * Returns the name of the call of the attempt {@code rpcName} without its ids, so that the calls for ten items have one cause. A
     * call that declares its endpoint, as each step of a mesh does, has a fixed name.
     */
    static String maskIds(String rpcName, SpanKind.Rpc rpc) {
        if (rpc.endpoint() != null) {
            return getCallName(rpcName);
        }
        return maskIds(rpcName);
    }

    /** Returns the name of the call of the attempt {@code rpcName} with {@code _} for each id. */
    public static String maskIds(String rpcName) {
        String name = removeFields(rpcName);
        return ID_SEGMENT
                .matcher(name)
                .replaceAll(match -> NUMBERED_WORD.matcher(match.group()).matches() ? "$0" : "_");
    }

    /** As {@link #maskIds(String)} in release 0.3.0, which also took each numbered word for an id. */
    public static String maskUrlIds(String rpcName) {
        return ID_SEGMENT.matcher(removeFields(rpcName)).replaceAll("_");
    }

    /** Returns the name by which a cause refers to the handler of the attempt {@code rpcName}. */
    public static String getEndpointName(String rpcName, SpanKind.Rpc rpc) {
        return rpc.endpoint() == null ? maskIds(rpcName, rpc) : rpc.endpoint();
    }

    /** Returns {@code billing} for the instance {@code billing.0}. */
    public static String getServiceName(String instance) {
        return removeIndex(instance, '.');
    }

    /** Returns {@code billing.charge} for the attempt {@code billing.charge@2}. */
    public static String getCallName(String rpcName) {
        return removeIndex(rpcName, '@');
    }

    /** Returns whether a target generated {@code name}, such as {@code (body)}, for a span that users do not name. */
    public static boolean isGeneratedName(String name) {
        return name.startsWith("(");
    }

    /** Returns the children of {@code span}, with each {@code (attempt-N)} replaced by its own children. */
    public static List<TraceNode> listChildrenThroughAttempts(TraceNode span) {
        return span.getChildren().stream()
                .flatMap(child ->
                        child.getName().startsWith("(attempt-") ? child.getChildren().stream() : Stream.of(child))
                .toList();
    }

    private static String removeFields(String rpcName) {
        return FIELD_SUFFIX.matcher(getCallName(rpcName)).replaceAll("");
    }

    private static String removeIndex(String name, char separator) {
        int start = name.length();
        while (start > 0 && name.charAt(start - 1) >= '0' && name.charAt(start - 1) <= '9') {
            start--;
        }
        return start > 1 && start < name.length() && name.charAt(start - 1) == separator
                ? name.substring(0, start - 1)
                : name;
    }
}
