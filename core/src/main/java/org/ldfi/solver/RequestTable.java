package org.ldfi.solver;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.ldfi.model.Request;

/**
 * Encodes a list of requests with each distinct string stored once. Equal lists have equal encodings, and the decoded
 * requests share their strings.
 *
 * <p>A request is its attribute count, followed by each key and value. A string is the 1-based index of an earlier
 * string, or 0 followed by its length and UTF-8 bytes. All numbers are varints.
 */
public final class RequestTable {
    private static final int NEW_STRING = 0;

    /** The number of objects that decoding a table creates. */
    public record Counts(long requestCount, long attributeCount, long stringCount) {}

    private RequestTable() {}

    public static ByteString encodeRequests(Iterator<Request> requests) {
        ByteString.Output table = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(table);
        Map<String, Integer> indexesByString = new HashMap<>();
        try {
            while (requests.hasNext()) {
                Map<String, String> attributes = requests.next().attributes();
                output.writeUInt32NoTag(attributes.size());
                for (Map.Entry<String, String> attribute : attributes.entrySet()) {
                    writeString(output, attribute.getKey(), indexesByString);
                    writeString(output, attribute.getValue(), indexesByString);
                }
            }
            output.flush();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return table.toByteString();
    }

    /** Decodes {@code table}, or throws {@link IllegalArgumentException} if it is malformed. */
    public static List<Request> decodeRequests(ByteString table) {
        CodedInputStream input = table.newCodedInput();
        List<String> strings = new ArrayList<>();
        List<Request> requests = new ArrayList<>();
        try {
            while (!input.isAtEnd()) {
                Map<String, String> attributes = new HashMap<>();
                for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
                    attributes.put(readString(input, strings), readString(input, strings));
                }
                requests.add(new Request(attributes));
            }
        } catch (IOException | IndexOutOfBoundsException exception) {
            throw createMalformedError(exception);
        }
        return List.copyOf(requests);
    }

    /** Scans {@code table} without decoding it, or throws {@link IllegalArgumentException} if it is truncated. */
    public static Counts countObjects(ByteString table) {
        CodedInputStream input = table.newCodedInput();
        long requestCount = 0;
        long referenceCount = 0;
        long stringCount = 0;
        try {
            for (; !input.isAtEnd(); requestCount++) {
                for (long remainingCount = 2L * input.readUInt32(); remainingCount > 0; remainingCount--) {
                    referenceCount++;
                    if (input.readUInt32() == NEW_STRING) {
                        stringCount++;
                        input.skipRawBytes(input.readUInt32());
                    }
                }
            }
        } catch (IOException exception) {
            throw createMalformedError(exception);
        }
        return new Counts(requestCount, referenceCount / 2, stringCount);
    }

    private static void writeString(CodedOutputStream output, String string, Map<String, Integer> indexesByString)
            throws IOException {
        Integer index = indexesByString.putIfAbsent(string, indexesByString.size() + 1);
        output.writeUInt32NoTag(index == null ? NEW_STRING : index);
        if (index == null) {
            output.writeStringNoTag(string);
        }
    }

    private static String readString(CodedInputStream input, List<String> strings) throws IOException {
        int index = input.readUInt32();
        if (index == NEW_STRING) {
            strings.add(input.readStringRequireUtf8());
            index = strings.size();
        }
        return strings.get(index - 1);
    }

    private static IllegalArgumentException createMalformedError(Exception cause) {
        return new IllegalArgumentException("malformed request table: " + cause.getMessage(), cause);
    }
}
