package org.ldfi.cli;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.proto.GroupDefinition;
import org.ldfi.report.store.PartsManifest;
import org.ldfi.report.store.StoreJson;

/** Converts between the manifest of an output directory with parts and the definition of its group in the log. */
final class GroupManifests {
    private GroupManifests() {}

    static GroupDefinition toDefinition(PartsManifest manifest) {
        return GroupDefinition.newBuilder()
                .setKey(manifest.submissionKey())
                .setIdentity(manifest.identity())
                .setPartCount(manifest.parts().size())
                .setManifest(StoreJson.MAPPER.writeValueAsString(manifest))
                .setTargetName(manifest.targetSource())
                .build();
    }

    /** Returns nothing for an undivided campaign. {@code group} was read by its key or by an id. */
    static Optional<PartsManifest> findManifest(GroupStatus group) {
        return Optional.of(group).filter(GroupStatus::isDivided).map(GroupManifests::getManifest);
    }

    /** Returns the manifest of a divided campaign. If it was deleted with part 0, the parts are only numbered. */
    static PartsManifest getManifest(GroupStatus group) {
        GroupDefinition definition = group.getDefinition();
        if (!definition.getManifest().isEmpty()) {
            return StoreJson.MAPPER.readValue(definition.getManifest(), PartsManifest.class);
        }
        List<PartsManifest.Part> parts = IntStream.range(0, definition.getPartCount())
                .mapToObj(index -> new PartsManifest.Part("part-" + index, null, null, "", List.of()))
                .toList();
        return new PartsManifest(
                definition.getKey(), definition.getKey(), definition.getTargetName(), parts, List.of());
    }
}
