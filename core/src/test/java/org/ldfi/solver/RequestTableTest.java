package org.ldfi.solver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ldfi.model.Request;

class RequestTableTest {
    private final Random random = new Random(1);

    @Test
    void attributesBehaveAsASortedMap() {
        for (int round = 0; round < 200; round++) {
            Map<String, String> expected = generateAttributes();
            Map<String, String> actual = new Request(Map.copyOf(expected)).attributes();

            assertThat(actual)
                    .containsExactlyEntriesOf(expected)
                    .isEqualTo(expected)
                    .hasSameHashCodeAs(expected);
            expected.values().forEach(key -> assertThat(actual.get(key)).isEqualTo(expected.get(key)));
        }
    }

    @Test
    void decodingRestoresTheRequestsAndMatchesTheCounts() {
        List<Request> requests = generateRequests(500);
        List<String> strings = requests.stream()
                .flatMap(request -> request.attributes().entrySet().stream())
                .flatMap(attribute -> Stream.of(attribute.getKey(), attribute.getValue()))
                .toList();

        ByteString table = RequestTable.encodeRequests(requests.iterator());

        assertThat(RequestTable.decodeRequests(table)).isEqualTo(requests);
        assertThat(RequestTable.countObjects(table))
                .isEqualTo(new RequestTable.Counts(
                        500, strings.size() / 2, strings.stream().distinct().count()));
    }

    @Test
    void aMutatedTableIsRefusedOrDecodesToItsCountedRequests() {
        int refusalCount = 0;
        for (int round = 0; round < 2000; round++) {
            byte[] bytes =
                    RequestTable.encodeRequests(generateRequests(5).iterator()).toByteArray();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            ByteString table = ByteString.copyFrom(bytes);
            try {
                assertThat(RequestTable.decodeRequests(table))
                        .hasSize((int) RequestTable.countObjects(table).requestCount());
            } catch (IllegalArgumentException exception) {
                assertThat(exception).hasMessageStartingWith("malformed request table");
                refusalCount++;
            }
        }
        assertThat(refusalCount).isBetween(1, 1999);
    }

    private List<Request> generateRequests(int count) {
        return Stream.generate(() -> new Request(generateAttributes()))
                .limit(count)
                .toList();
    }

    private Map<String, String> generateAttributes() {
        Map<String, String> attributes = new TreeMap<>();
        for (int count = random.nextInt(6); count > 0; count--) {
            attributes.put(generateString(), generateString());
        }
        return attributes;
    }

    private String generateString() {
        return random.nextInt(10) == 0 ? "" : "é" + random.nextInt(300);
    }
}
