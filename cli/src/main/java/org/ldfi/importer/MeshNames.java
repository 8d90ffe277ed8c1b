package org.ldfi.importer;

import java.text.Normalizer;
import org.apache.commons.lang3.StringUtils;

/** Derives the names of a mesh from those in traces and configuration. A name depends on no other input, so it is equal in every import. */
final class MeshNames {
    private static final int MAX_NAME_LENGTH = 90;

    private MeshNames() {}

    /** Returns {@code text} with a hyphen for each run of characters that the name of a service or endpoint cannot have. */
    static String formatName(String rawText) {
        String text = Normalizer.normalize(rawText, Normalizer.Form.NFC);
        String name = StringUtils.strip(StringUtils.stripAccents(text).replaceAll("[^A-Za-z0-9_]+", "-"), "-");
        if (name.length() > MAX_NAME_LENGTH || text.chars().anyMatch(character -> character > '\u024F')) {
            return StringUtils.left(name, MAX_NAME_LENGTH - 9) + "_" + Integer.toHexString(text.hashCode());
        }
        return name.isEmpty() ? "unnamed" : name;
    }

    /** Returns the name of the service at {@code host}, without the domain of a Kubernetes cluster. */
    static String formatHostName(String host) {
        return formatName(host.replaceFirst("\\.[^.]+\\.svc(?:\\..*)?$", ""));
    }
}
