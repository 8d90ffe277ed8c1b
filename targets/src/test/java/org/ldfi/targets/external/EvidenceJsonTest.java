package org.ldfi.targets.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.networknt.schema.InputFormat;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.Destination;
import org.ldfi.model.Evidence;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;

class EvidenceJsonTest {
    private static final List<String> STRINGS = List.of("", "ok", "a\"b\\c", "line\nbreak", "é\uD83D\uDE00", "\0");
    private static Schema schema;

    @BeforeAll
    static void loadSchema() throws IOException {
        schema = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(Files.readString(Path.of("schemas/evidence.schema.json")));
    }

    @Test
    void writtenEvidenceIsOneLineThatMatchesTheSchemaAndReadsBackEqual() throws MalformedAnswerException {
        for (int seed = 0; seed < 300; seed++) {
            Evidence evidence = generateEvidence(new Random(seed));
            String json = EvidenceWriter.toJson(seed, evidence);
            assertThat(json).doesNotContain("\n");
            assertThat(schema.validate(json, InputFormat.JSON))
                    .as("seed %d", seed)
                    .isEmpty();
            assertThat(EvidenceReader.parseAnswer(json)).isEqualTo(new Answer(seed, evidence));
        }
    }

    @Test
    void unknownFieldsNullsAndCarriageReturnsAreIgnored() throws MalformedAnswerException {
        String json = """
                {"x": {"id": [2]}, "id": 1, "outcome": null, "spans": [{"id": 0, "parent": null, "y": [{}],
                 "kind": "internal", "name": "run", "start_ms": 0, "end_ms": 1, "result": "pass"}]}\r""";
        Span root = new Span(0, Span.NO_PARENT, "run", 0, 1, "pass", 0, 0, null, SpanKind.Internal.PLAIN);
        assertThat(EvidenceReader.parseAnswer(json))
                .isEqualTo(new Answer(1, new Evidence(null, null, null, false, false, List.of(root))));
        assertThat(schema.validate(json, InputFormat.JSON)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            []                                          | not a JSON object
            {"outcome": "pass"}                         | 'id' is missing
            {"id": "1"}                                 | 'id' must be an integer
            {"id": 1, "outcome": "ok"}                  | 'outcome' must be
            {"id": 1, "structured": "true"}             | 'structured' must be true or false
            {"id": 1, "digests": {"services": {"a": 1}}} | 'a' must be a string
            {"id": 1, "promises": {"endpoint_behavior": 1}} | 'endpoint_behavior' must be true or false
            {"id": 1, "spans": [3]}                     | 'spans' must be an array of objects
            {"id": 1, "spans": [{"id": 0}]}             | spans[0]: 'name' is missing
            {"id": 1, "spans": [{"end_ms": 1.5}]}       | 'end_ms' must be an integer
            {"id": 1, "spans": [{BASE, "kind": "job"}]} | unknown span kind 'job'
            {"id": 1, "spans": [{BASE, "kind": "rpc"}]} | 'instance' is missing
            {"id": 1, "spans": [{BASE, "kind": "attribute_test", "key": "k", "values": [1]}]} | array of strings
            """)
    void readerAndSchemaRejectTheSameAnswers(String template, String expectedMessage) {
        String json = template.replace(
                "BASE", "\"id\": 0, \"name\": \"n\", \"start_ms\": 0, \"end_ms\": 0, \"result\": \"ok\"");
        assertThatThrownBy(() -> EvidenceReader.parseAnswer(json))
                .isInstanceOf(MalformedAnswerException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(schema.validate(json, InputFormat.JSON)).isNotEmpty();
    }

    @Test
    void unpairedSurrogateIsRejected() {
        assertThatThrownBy(() -> EvidenceReader.parseAnswer("{\"spans\": [{\"name\": \"a\\udc80\"}]}"))
                .hasMessageContaining("'name' holds an unpaired UTF-16 surrogate");
    }

    @Test
    void spanIdThatStandsForNoParentIsRejected() {
        assertThatThrownBy(() -> EvidenceReader.parseAnswer("{\"spans\": [{\"id\": " + Span.NO_PARENT + "}]}"))
                .hasMessageContaining("'id' must be greater than");
    }

    @Test
    void everyTruncationAndTrailingTextIsRejected() {
        String json = EvidenceWriter.toJson(1, generateEvidence(new Random(1)));
        for (int length = 0; length < json.length(); length++) {
            String prefix = json.substring(0, length);
            assertThatThrownBy(() -> EvidenceReader.parseAnswer(prefix)).isInstanceOf(MalformedAnswerException.class);
        }
        assertThatThrownBy(() -> EvidenceReader.parseAnswer(json + json)).hasMessageContaining("continues after");
    }

    @Test
    void wholeNumberWithAFractionOrAnExponentIsAnInteger() throws MalformedAnswerException {
        assertThat(EvidenceReader.parseAnswer("{\"id\": 70.0}").id()).isEqualTo(70);
        assertThat(EvidenceReader.parseAnswer("{\"id\": 7e1}").id()).isEqualTo(70);
        assertThatThrownBy(() -> EvidenceReader.parseAnswer("{\"id\": 1e999}"))
                .hasMessageContaining("must be an integer");
    }

    @Test
    void answersBeyondTheLimitsAreRejected() {
        assertThatThrownBy(() -> EvidenceReader.parseAnswer("{\"x\": " + "[".repeat(100_000)))
                .isInstanceOf(LimitExceededException.class)
                .hasMessageContaining("nesting depth");
        String reason = "x".repeat(EvidenceReader.MAX_STRING_LENGTH + 1);
        assertThatThrownBy(() -> EvidenceReader.parseAnswer("{\"id\": 1, \"reason\": \"" + reason + "\"}"))
                .isInstanceOf(LimitExceededException.class)
                .hasMessageContaining("length");
    }

    @Test
    void lineOfTheMaximumLengthIsReadAndALongerOneIsRejected() throws IOException, MalformedAnswerException {
        String text = "a\n" + "b".repeat(20_000) + "\n" + "c".repeat(20_001) + "\n";
        LineReader reader = new LineReader(
                new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)), 20_000, partialLine -> {});
        assertThat(reader.readLine().remaining()).isEqualTo(1);
        assertThat(reader.readLine().remaining()).isEqualTo(20_000);
        assertThatThrownBy(reader::readLine).hasMessageContaining("limit of 20000 bytes");
    }

    private static Evidence generateEvidence(Random random) {
        List<Span> spans = IntStream.range(0, 1 + random.nextInt(8))
                .mapToObj(index -> new Span(
                        random.nextLong(),
                        index == 0 ? Span.NO_PARENT : random.nextInt(),
                        pickString(random),
                        random.nextLong(),
                        random.nextLong(),
                        pickString(random),
                        random.nextInt(3),
                        random.nextInt(3),
                        pickOptional(random),
                        generateKind(random)))
                .toList();
        return new Evidence(
                random.nextInt(3) == 0 ? null : random.nextBoolean(),
                pickOptional(random),
                pickOptional(random),
                random.nextBoolean(),
                random.nextBoolean(),
                spans,
                pickOptional(random));
    }

    private static SpanKind generateKind(Random random) {
        return switch (random.nextInt(9)) {
            case 0 -> new SpanKind.Internal(pickOptional(random), random.nextBoolean());
            case 1 -> new SpanKind.Rpc(pickString(random), random.nextInt(99), random.nextInt(9), pickOptional(random));
            case 2 -> new SpanKind.Deadline(random.nextInt(99));
            case 3 -> new SpanKind.CounterAdd(pickString(random));
            case 4 -> new SpanKind.CounterTest(pickString(random), random.nextInt(9), random.nextBoolean());
            case 5 -> new SpanKind.Bulkhead(pickString(random), random.nextInt(9));
            case 6 ->
                new SpanKind.RunTest(
                        SpanKind.RunTest.Measure.values()[random.nextInt(3)],
                        STRINGS.subList(0, random.nextInt(4)),
                        random.nextInt(9));
            case 7 ->
                new SpanKind.Rpc(
                        pickString(random),
                        9,
                        1,
                        null,
                        null,
                        new Destination(pickOptional(random), pickOptional(random), random.nextInt(1, 99)));
            default -> new SpanKind.AttributeTest(pickString(random), STRINGS.subList(0, random.nextInt(4)));
        };
    }

    private static String pickString(Random random) {
        return STRINGS.get(random.nextInt(STRINGS.size()));
    }

    private static String pickOptional(Random random) {
        return random.nextBoolean() ? null : pickString(random);
    }
}
