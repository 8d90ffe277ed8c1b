package org.ldfi.targets.coverage;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.meshfile.YamlNode;
import org.ldfi.model.CoverageGap;

/**
 * An entry under {@code waive} in the services file.
 *
 * @param kind the label of a {@link GapKind}
 * @param subject null if the waiver covers all gaps of that kind
 */
public record GapWaiver(String kind, @Nullable String subject, String reason) {
    public static GapWaiver readWaiver(YamlNode node) {
        node.checkKeys("gap", "subject", "reason");
        List<String> labels = Stream.of(GapKind.values()).map(GapKind::getLabel).toList();
        YamlNode kind = node.getValue("gap");
        if (!labels.contains(kind.asString())) {
            throw kind.createUnknownError("gap", labels);
        }
        YamlNode reason = node.getValue("reason");
        if (reason.asString().isBlank()) {
            throw reason.createError("'reason' must say why the gap is acceptable");
        }
        return new GapWaiver(
                kind.asString(),
                node.readOptional("subject", YamlNode::asString),
                reason.asString().strip());
    }

    public boolean covers(CoverageGap gap) {
        return kind.equals(gap.kind()) && (subject == null || subject.equals(gap.subject()));
    }
}
