package org.ldfi.report.compare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.OptionalKey;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.store.VersionedJson;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The content of {@code acceptances.json}: the accepted findings with which the reports were last written.
 *
 * @param pins by the id of the entry; also those of earlier nights' entries, so that a night without an entry does not reset its pin
 */
public record StoredAcceptances(
        List<Acceptance> accepted, @OptionalKey Map<String, Pin> pins) {
    private static final String FILE_NAME = CampaignDirectory.ACCEPTANCES_FILE;
    private static final Pattern PAGE_DATA = Pattern.compile("<script id=\"report-data\"[^>]*>([^<]*)</script>");

    public static List<Acceptance> read(CampaignDirectory directory) {
        return readWithPins(directory).accepted();
    }

    public static StoredAcceptances readWithPins(CampaignDirectory directory) {
        Path file = directory.getPath().resolve(FILE_NAME);
        return Files.exists(file)
                ? VersionedJson.readDocument(file, StoredAcceptances.class)
                : new StoredAcceptances(
                        readFromPage(directory.getPath().resolve(CampaignDirectory.HTML_FILE)), Map.of());
    }

    public void write(CampaignDirectory directory) {
        VersionedJson.writeDocument(directory.getPath().resolve(FILE_NAME), this);
    }

    /** Release 0.1.0 stored the accepted findings only in the data that the HTML report embeds. */
    private static List<Acceptance> readFromPage(Path page) {
        try {
            Matcher matcher = PAGE_DATA.matcher(Files.exists(page) ? Files.readString(page) : "");
            JsonNode data = StoreJson.MAPPER.readTree(matcher.find() ? matcher.group(1) : "{}");
            return Stream.concat(
                            data.path("entries").valueStream().map(entry -> entry.path("acceptance")),
                            data.path("unused_acceptances").valueStream())
                    .filter(JsonNode::isObject)
                    .map(node -> StoreJson.MAPPER.treeToValue(node, Acceptance.class))
                    .toList();
        } catch (IOException | JacksonException e) {
            throw VersionedJson.createReadError(page, e);
        }
    }
}
