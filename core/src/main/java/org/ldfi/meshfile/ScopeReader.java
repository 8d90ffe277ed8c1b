package org.ldfi.meshfile;

import java.util.List;
import org.ldfi.mesh.CampaignScope;
import org.ldfi.model.InputException;
import org.ldfi.model.OfferedKinds;

/** Reads one of a mesh file's {@code scopes}. */
record ScopeReader(OfferedKinds offeredKinds, List<String> flowNames) {
    CampaignScope readScope(YamlNode.Entry entry) {
        YamlNode node = entry.value();
        node.checkKeys("max_faults", "max_crashes", "fault_kinds", "include", "exclude", "given", "flows");
        return new CampaignScope(
                StepReader.readName(entry.key()),
                node.readOptional("max_faults", value -> value.asInteger(0, CampaignScope.MAX_FAULT_COUNT)),
                node.readOptional("max_crashes", value -> value.asInteger(0, CampaignScope.MAX_FAULT_COUNT)),
                MeshReader.readNonEmptyList(node, "fault_kinds", this::readKindLabel),
                MeshReader.readNonEmptyList(node, "include", YamlNode::asString),
                node.readList("exclude").stream().map(YamlNode::asString).toList(),
                node.readOptional("given", YamlNode::asString),
                MeshReader.readNonEmptyList(
                        node, "flows", value -> MeshReader.readReference(value, "flow", flowNames)));
    }

    private String readKindLabel(YamlNode node) {
        String label = node.asString();
        try {
            offeredKinds.selectKinds(List.of(label));
        } catch (InputException exception) {
            throw node.createError(String.valueOf(exception.getMessage()));
        }
        return label;
    }
}
