package org.ldfi.meshfile;

import org.ldfi.mesh.Mesh;

/** The {@code version} of a mesh file. */
record FormatVersion(int number) {
    /** A missing version counts as the latest here, so that a misspelt key is reported first. */
    static FormatVersion readVersion(YamlNode root) {
        YamlNode node = root.findValue("version");
        if (node == null) {
            return new FormatVersion(Mesh.LATEST_VERSION);
        }
        if (!node.asString().matches("[12](\\.0)?")) {
            throw node.createError(
                    "unknown version " + YamlNode.quote(node.asString()) + "; this release reads versions 1 and 2");
        }
        return new FormatVersion(node.asInteger(1, Mesh.LATEST_VERSION));
    }

    /** Refuses any of {@code keys} in {@code node} if this is version 1. */
    void checkVersion2Keys(YamlNode node, String... keys) {
        for (String key : keys) {
            YamlNode.Entry entry = node.asMapping().get(key);
            if (number == 1 && entry != null) {
                throw entry.key().createError("key '" + key + "' needs 'version: 2', but the file has version 1");
            }
        }
    }
}
