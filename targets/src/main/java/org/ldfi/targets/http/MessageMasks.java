package org.ldfi.targets.http;

import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Learns which words of requests and responses vary between runs without faults, and digests the rest. Thread-safe. */
final class MessageMasks {
    private static final int MAX_BODY_BYTES = 1 << 20;
    private static final Pattern WORD_SEPARATOR = Pattern.compile("[^A-Za-z0-9._+-]+");

    /** The indexes of the varying words. */
    private final Map<Message, BitSet> masksByMessage = new HashMap<>();

    private record Message(String callName, boolean isResponse) {}

    /** Returns the start of {@code body} without the parts that are known to vary. */
    static String maskBody(byte[] body) {
        return VaryingText.maskText(
                new String(body, 0, Math.min(body.length, MAX_BODY_BYTES), StandardCharsets.ISO_8859_1));
    }

    static String computeDigest(String text) {
        CRC32C checksum = new CRC32C();
        checksum.update(text.getBytes(StandardCharsets.ISO_8859_1));
        return String.format("%08x", checksum.getValue());
    }

    /** Masks the words in which the messages of equal attempts differ. */
    synchronized void learnMasks(Observation first, Observation second) {
        Map<String, Call> callsByPath =
                Call.streamTrees(first.entry().children()).collect(Collectors.toMap(Call::path, call -> call));
        callsByPath.put("", first.entry());
        Stream.concat(Stream.of(second.entry()), second.streamCalls()).forEach(call -> {
            Call other = callsByPath.get(call.path());
            if (other != null && other.result().equals(call.result())) {
                learnMask(new Message(call.callName(), false), call.request(), other.request());
                learnMask(new Message(call.callName(), true), call.response(), other.response());
            }
        });
    }

    String digestRequest(Call call) {
        return digestMessage(new Message(call.callName(), false), call.request());
    }

    String digestResponse(Call call) {
        return digestMessage(new Message(call.callName(), true), call.response());
    }

    private void learnMask(Message message, String text, String otherText) {
        if (text.equals(otherText)) {
            return;
        }
        String[] words = WORD_SEPARATOR.split(text, -1);
        String[] otherWords = WORD_SEPARATOR.split(otherText, -1);
        BitSet mask = masksByMessage.computeIfAbsent(message, key -> new BitSet());
        for (int index = 0; index < Math.min(words.length, otherWords.length); index++) {
            if (!words[index].equals(otherWords[index])) {
                mask.set(index);
            }
        }
        if (words.length != otherWords.length) {
            // After an insertion, no index names the same word in both messages.
            int firstIndex = mask.isEmpty() ? Math.min(words.length, otherWords.length) : mask.nextSetBit(0);
            mask.set(firstIndex, 2 * Math.max(words.length, otherWords.length));
        }
    }

    private synchronized String digestMessage(Message message, String text) {
        BitSet mask = masksByMessage.get(message);
        if (mask == null) {
            return computeDigest(message.callName() + " " + text);
        }
        String[] words = WORD_SEPARATOR.split(text, -1);
        StringBuilder stableText = new StringBuilder(message.callName()).append(' ');
        for (int index = mask.nextClearBit(0); index < words.length; index = mask.nextClearBit(index + 1)) {
            stableText.append(words[index]).append(' ');
        }
        return computeDigest(stableText.toString());
    }
}
