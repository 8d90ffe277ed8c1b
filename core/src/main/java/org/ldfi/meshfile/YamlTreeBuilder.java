package org.ldfi.meshfile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.InputException;
import org.ldfi.model.Utf16;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.ReaderException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.parser.Parser;
import org.snakeyaml.engine.v2.parser.ParserImpl;
import org.snakeyaml.engine.v2.scanner.StreamReader;

/** Builds a {@link YamlNode} tree from parser events, with limits on nesting and on the expansion of aliases. */
public final class YamlTreeBuilder {
    static final int MAX_NESTING_DEPTH = 100;
    static final int MAX_EXPANDED_NODES = 4_000_000;
    static final int MAX_EXPANDED_CHARACTERS = 100_000_000;
    private static final String MERGE_KEY = "<<";

    private final Parser parser;
    private final String sourceName;
    private final int firstLine;
    private final Map<String, Anchor> anchors = new HashMap<>();
    /** The values read so far, without keys and with aliases expanded. */
    private long valueCount;

    /** The characters of the keys and scalars read so far, with aliases expanded. */
    private long characterCount;

    /** Whether collections get their elements. Without them, a pass only checks the limits. */
    private final boolean keepsElements;

    private boolean allowsDuplicateKeys;

    private record Anchor(YamlNode node, long characterCount) {}

    private YamlTreeBuilder(Parser parser, String sourceName, int firstLine, boolean keepsElements) {
        this.keepsElements = keepsElements;
        this.firstLine = firstLine;
        this.parser = parser;
        this.sourceName = sourceName;
    }

    public static YamlNode parse(String text, String sourceName) {
        return parse(text, sourceName, 1);
    }

    /** Parses a part of a file that starts on line {@code firstLine}. */
    static YamlNode parse(String text, String sourceName, int firstLine) {
        return parseWith(text, sourceName, firstLine, YamlTreeBuilder::readDocument);
    }

    /** Returns every document of another tool's file. An empty one is an empty scalar. As in Kubernetes, a duplicate key has its last value. */
    public static List<YamlNode> parseAll(String text, String sourceName) {
        return parseWith(text, sourceName, 1, builder -> {
            builder.allowsDuplicateKeys = true;
            return builder.readDocuments();
        });
    }

    private static <T> T parseWith(
            String text, String sourceName, int firstLine, Function<YamlTreeBuilder, T> rootReader) {
        // The tree of a file at the limit may not fit into the heap. A value takes two characters, and an alias no
        // memory.
        if (text.length() > 2 * MAX_EXPANDED_NODES) {
            readText(text, sourceName, firstLine, false, YamlTreeBuilder::readDocuments);
        }
        return readText(text, sourceName, firstLine, true, rootReader);
    }

    private static <T> T readText(
            String text,
            String sourceName,
            int firstLine,
            boolean keepsElements,
            Function<YamlTreeBuilder, T> rootReader) {
        // With a smaller buffer, the library's reader takes quadratic time on a long scalar or comment.
        LoadSettings settings = LoadSettings.builder()
                .setCodePointLimit(TextFile.MAX_BYTES)
                .setBufferSize(text.length() + 2)
                .build();
        StreamReader reader = new StreamReader(settings, text);
        try {
            return rootReader.apply(
                    new YamlTreeBuilder(new ParserImpl(settings, reader), sourceName, firstLine, keepsElements));
        } catch (MarkedYamlEngineException exception) {
            int line = exception.getProblemMark().map(Mark::getLine).orElse(0) + firstLine;
            String context = exception
                    .getContextMark()
                    .map(mark -> " (" + exception.getContext() + " on line " + (mark.getLine() + firstLine) + ")")
                    .orElse("");
            throw new InputException(
                    sourceName + ":" + line + ": malformed YAML: " + exception.getProblem() + context
                            + formatHint(text, line - firstLine),
                    exception);
        } catch (ReaderException exception) {
            int offset = Math.max(0, text.indexOf(exception.getCodePoint()));
            long line = text.chars()
                            .limit(offset)
                            .filter(character -> character == '\n')
                            .count()
                    + firstLine;
            throw new InputException(
                    "%s:%d: YAML does not allow the character U+%04X; the file must be UTF-8 text"
                            .formatted(sourceName, line, exception.getCodePoint()),
                    exception);
        } catch (YamlEngineException | IllegalArgumentException exception) {
            // The library throws the latter for an escape that is no code point.
            throw new InputException(
                    sourceName + ":" + (reader.getLine() + firstLine) + ": malformed YAML: " + exception.getMessage(),
                    exception);
        }
    }

    /** Names two causes that the parser reports as something else, and often one line late. */
    private static String formatHint(String text, int lineIndex) {
        List<String> lines = text.lines()
                .limit(lineIndex + 1L)
                .skip(Math.max(0, lineIndex - 1))
                .toList();
        if (lines.stream().anyMatch(line -> line.contains("\u00A0"))) {
            return "; this line or the previous one holds a no-break space (U+00A0)";
        }
        return lines.stream().anyMatch(line -> line.strip().startsWith("//"))
                ? "; a comment starts with #, not //"
                : "";
    }

    private List<YamlNode> readDocuments() {
        List<YamlNode> documents = new ArrayList<>();
        parser.next();
        while (parser.next().getEventId() == Event.ID.DocumentStart) {
            documents.add(readNode("a document", 0));
            parser.next();
        }
        return documents;
    }

    private YamlNode readDocument() {
        parser.next();
        Event start = parser.next();
        if (start.getEventId() == Event.ID.StreamEnd) {
            throw new InputException(sourceName + ":1: the file is empty");
        }
        YamlNode root = readNode("the file", 0);
        parser.next();
        while (parser.next().getEventId() == Event.ID.DocumentStart) {
            YamlNode extra = readNode("a document", 0);
            if (!"".equals(extra.text())) {
                throw extra.createError("a second YAML document starts here; a mesh file holds one");
            }
            parser.next();
        }
        return root;
    }

    private YamlNode readNode(String label, int depth) {
        Event event = parser.next();
        int line = event.getStartMark().map(Mark::getLine).orElse(0) + firstLine;
        String text = event instanceof ScalarEvent scalar ? scalar.getValue() : "";
        YamlNode leaf = new YamlNode(sourceName, line, label, text, null, null, 1, 0);
        if (Utf16.hasUnpairedSurrogate(text)) {
            throw leaf.createError(label + " holds an escape for an unpaired UTF-16 surrogate");
        }
        if (event instanceof AliasEvent alias) {
            Anchor anchor = anchors.get(alias.getAlias().getValue());
            if (anchor == null) {
                throw leaf.createError("alias *" + alias.getAlias().getValue() + " has no anchor that ends before it");
            }
            checkDepth(leaf, depth + anchor.node().height());
            countValues(leaf, anchor.node().expandedSize(), anchor.characterCount());
            return anchor.node();
        }
        checkDepth(leaf, depth);
        long firstCharacterCount = characterCount;
        countValues(leaf, 1, text.length());
        YamlNode node = switch (event.getEventId()) {
            case SequenceStart -> readSequence(leaf, depth);
            case MappingStart -> readMapping(leaf, depth);
            default -> leaf;
        };
        ((NodeEvent) event)
                .getAnchor()
                .ifPresent(anchor ->
                        anchors.put(anchor.getValue(), new Anchor(node, characterCount - firstCharacterCount)));
        return node;
    }

    private void countValues(YamlNode position, long count, long length) {
        valueCount += count;
        characterCount += length;
        if (valueCount > MAX_EXPANDED_NODES) {
            throw position.createError(
                    "the file exceeds the limit of " + MAX_EXPANDED_NODES + " values, aliases expanded");
        }
        if (characterCount > MAX_EXPANDED_CHARACTERS) {
            throw position.createError(
                    "the file exceeds the limit of " + MAX_EXPANDED_CHARACTERS + " characters, aliases expanded");
        }
    }

    private static void checkDepth(YamlNode position, int depth) {
        if (depth > MAX_NESTING_DEPTH) {
            throw position.createError("the nesting exceeds the limit of " + MAX_NESTING_DEPTH + " levels");
        }
    }

    private YamlNode readSequence(YamlNode position, int depth) {
        List<YamlNode> items = new ArrayList<>();
        String itemLabel = "an item of " + position.label();
        long firstValueCount = valueCount;
        int height = 0;
        while (!parser.checkEvent(Event.ID.SequenceEnd)) {
            YamlNode item = readNode(itemLabel, depth + 1);
            height = Math.max(height, item.height() + 1);
            if (keepsElements) {
                items.add(item);
            }
        }
        parser.next();
        return createCollection(position, items, null, firstValueCount, height);
    }

    private YamlNode readMapping(YamlNode position, int depth) {
        Map<String, YamlNode.Entry> entries = new LinkedHashMap<>();
        long firstValueCount = valueCount;
        int height = 0;
        while (!parser.checkEvent(Event.ID.MappingEnd)) {
            YamlNode key = readNode("a key", depth + 1);
            valueCount -= key.expandedSize();
            YamlNode value = readNode(YamlNode.quote(key.asString()), depth + 1);
            YamlNode.Entry previous =
                    keepsElements ? entries.put(key.asString(), new YamlNode.Entry(key, value)) : null;
            if (previous != null && !allowsDuplicateKeys) {
                throw key.createError("duplicate key " + YamlNode.quote(key.asString()) + ", first used on line "
                        + previous.key().line());
            }
            height = Math.max(height, value.height() + 1);
        }
        parser.next();
        YamlNode mapping = createCollection(position, null, entries, firstValueCount, height);
        YamlNode.Entry merge = entries.remove(MERGE_KEY);
        if (merge != null) {
            for (YamlNode source : merge.value().items() == null
                    ? List.of(merge.value())
                    : merge.value().asList()) {
                source.asMapping().forEach(entries::putIfAbsent);
            }
        }
        return mapping;
    }

    private YamlNode createCollection(
            YamlNode position,
            @Nullable List<YamlNode> items,
            @Nullable Map<String, YamlNode.Entry> entries,
            long firstValueCount,
            int height) {
        long size = 1 + valueCount - firstValueCount;
        return new YamlNode(sourceName, position.line(), position.label(), null, items, entries, size, height);
    }
}
