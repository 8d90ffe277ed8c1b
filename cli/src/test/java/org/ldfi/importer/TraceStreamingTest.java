package org.ldfi.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.model.InputException;

class TraceStreamingTest {
    private static final Path SAMPLE = Drafts.SAMPLES.resolve("otlp.jsonl");

    @TempDir
    Path directory;

    @Test
    void traceSplitOverCompressedFilesGivesTheSameDraft() throws IOException {
        List<String> lines = Files.readAllLines(SAMPLE);
        for (int index = 0; index < lines.size(); index++) {
            Path subdirectory = Files.createDirectory(directory.resolve("host" + index));
            Files.write(subdirectory.resolve("spans.gz"), compressText("\uFEFF" + lines.get(index) + "\r\n"));
        }
        Files.writeString(directory.resolve(".DS_Store"), "not JSON");

        assertThat(importDraft(directory)).isEqualTo(importDraft(SAMPLE));
    }

    @Test
    void kindWithADecimalPointGivesTheSameDraft() throws IOException {
        String text = Files.readString(SAMPLE).replaceAll("(\"kind\": ?\\d)", "$1.0");

        assertThat(text).contains("2.0");
        assertThat(importDraft(Files.writeString(directory.resolve("floats"), text)))
                .isEqualTo(importDraft(SAMPLE));
    }

    @Test
    void fileOver32MebibytesIsRead() throws IOException {
        String text = String.join(" ".repeat(17 << 20), Files.readAllLines(SAMPLE));

        assertThat(importDraft(Files.writeString(directory.resolve("large"), text)))
                .isEqualTo(importDraft(SAMPLE));
    }

    @Test
    void malformedFileInADirectoryIsNamedWithItsLine() throws IOException {
        Files.writeString(directory.resolve("bad.json"), "{\"resourceSpans\": [\n{},\n{\"scopeSpans\": 1}]}");

        assertThatThrownBy(() -> importDraft(directory))
                .hasMessageContaining("bad.json:3: malformed OTLP JSON: 'scopeSpans' must be a list of objects");
    }

    @Test
    void everyTruncationOfACompressedFileIsRefused() throws IOException {
        byte[] bytes = compressText(Files.readString(SAMPLE));
        for (int length = 1; length < bytes.length; length++) {
            Files.write(directory.resolve("truncated.gz"), Arrays.copyOf(bytes, length));

            assertThatThrownBy(() -> importDraft(directory))
                    .isInstanceOf(InputException.class)
                    .hasMessageContaining("truncated.gz");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1_000, 5_000})
    void groupingDoesNotDependOnTheBufferSize(int bufferSpanCount) {
        Random random = new Random(1);
        List<TraceSpan> spans = new ArrayList<>();
        for (int index = 0; index < 3_000; index++) {
            spans.add(new TraceSpan(
                    "t" + random.nextInt(900),
                    "s" + index,
                    "p" + index,
                    TraceSpan.Kind.values()[index % 5],
                    "café",
                    "",
                    "get",
                    index,
                    2L * index,
                    Map.of("key", "v".repeat(index == 0 ? 70_000 : index % 9))));
        }
        Map<String, List<TraceSpan>> expected = spans.stream().collect(groupingBy(TraceSpan::traceId));

        try (TraceGrouper grouper = new TraceGrouper(bufferSpanCount)) {
            spans.forEach(grouper::addSpan);
            grouper.forEachTrace(trace ->
                    assertThat(trace).isEqualTo(expected.remove(trace.get(0).traceId())));
        }

        assertThat(expected).isEmpty();
    }

    private String importDraft(Path source) {
        return Drafts.removeComments(Importer.importFile(source, directory.resolve("services.yaml"), Map.of())
                .text());
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
