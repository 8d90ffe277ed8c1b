package org.ldfi.solver;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.RunNotes;
import org.ldfi.model.RunNotes.Remark;
import org.ldfi.solver.proto.RunNotesMessage;

/** Converts the {@link RunNotes} of a judgement to and from their message. Messages before format 5 had their types in their texts. */
final class NotesCodec {
    private static final String LEGACY_UNREACHED_SUFFIX = " did not fire, since no run made its call";
    private static final Map<String, Remark.Kind> KINDS_BY_LEGACY_PREFIX = Map.of(
            CoverageGap.LEGACY_PREFIX,
            Remark.Kind.GAP,
            "(alias) ",
            Remark.Kind.ALIAS,
            "(similar calls) ",
            Remark.Kind.SIMILAR_CALLS);

    private NotesCodec() {}

    static RunNotesMessage encodeNotes(RunNotes notes) {
        RunNotesMessage.Builder builder = RunNotesMessage.newBuilder();
        notes.remarks()
                .forEach(remark -> builder.addKinds(remark.kind().name())
                        .addUntestedServices(remark.untestedService())
                        .addTexts(remark.text()));
        if (notes.flakiness() != null) {
            builder.setFlakiness(notes.flakiness()).setHasUnreachedFault(notes.hasUnreachedFault());
        }
        return builder.build();
    }

    static RunNotes decodeNotes(RunNotesMessage message) {
        return new RunNotes(
                IntStream.range(0, message.getTextsCount())
                        .mapToObj(index -> decodeRemark(message, index))
                        .toList(),
                List.of(),
                message.hasFlakiness() ? message.getFlakiness() : null,
                message.hasHasUnreachedFault()
                        ? message.getHasUnreachedFault()
                        : message.getFlakiness().endsWith(LEGACY_UNREACHED_SUFFIX),
                List.of());
    }

    private static Remark decodeRemark(RunNotesMessage message, int index) {
        String service = message.getUntestedServices(index);
        String text = message.getTexts(index);
        if (message.getKindsCount() > 0) {
            return new Remark(Remark.Kind.valueOf(message.getKinds(index)), service, text);
        }
        return KINDS_BY_LEGACY_PREFIX.entrySet().stream()
                .filter(entry -> text.startsWith(entry.getKey()))
                .map(entry -> Remark.of(
                        entry.getValue(), text.substring(entry.getKey().length())))
                .findAny()
                .orElse(new Remark(service, text));
    }
}
