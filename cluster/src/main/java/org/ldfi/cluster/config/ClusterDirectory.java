package org.ldfi.cluster.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.ldfi.cluster.tls.CertificateAuthority;
import org.ldfi.cluster.tls.Credentials;
import org.ldfi.cluster.tls.Role;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;

/** The layout of a cluster directory. A node's data directory holds nothing that is needed to start that node. */
public record ClusterDirectory(Path root) {
    public ClusterDirectory {
        root = root.toAbsolutePath().normalize();
    }

    public boolean hasConfig() {
        return Files.exists(getConfigFile());
    }

    public ClusterConfig readConfig() {
        if (!hasConfig()) {
            throw new InputException(getConfigFile()
                    + ": no such file; create the cluster with 'ldfi cluster up' or 'ldfi cluster init'");
        }
        return ConfigFiles.read(getConfigFile(), ClusterConfig.class, ClusterConfig::upgradeFormat);
    }

    public void writeConfig(ClusterConfig config) throws IOException {
        ConfigFiles.write(getConfigFile(), config);
    }

    /** Creates the certificates and then the connection file, whose presence marks a complete directory. */
    public void create(ClusterConfig config) throws IOException {
        if (hasConfig()) {
            throw new InputException(root + ": the directory already holds a cluster");
        }
        if (Files.exists(getTlsDirectory()) || Files.exists(root.resolve("nodes"))) {
            throw new InputException(
                    root + ": the directory has tls/ or nodes/ but no cluster.json; use another directory");
        }
        SyncedFiles.createDirectories(root);
        for (MarkerFile marker : MarkerFile.values()) {
            marker.delete(this);
        }
        CertificateAuthority.create(getTlsDirectory());
        issueCertificates(config);
        writeConfig(config);
    }

    /** Issues a new certificate and key for each role, under the existing authority. */
    public void issueCertificates(ClusterConfig config) throws IOException {
        List<String> hosts =
                config.listNodes().stream().map(CoordinatorAddress::host).toList();
        CertificateAuthority.issueRoleCertificates(getTlsDirectory(), hosts);
        SyncedFiles.syncTree(getTlsDirectory());
    }

    public Credentials loadCredentials(Role role) {
        return Credentials.load(getTlsDirectory(), role);
    }

    public Path getConfigFile() {
        return root.resolve("cluster.json");
    }

    Path getTargetsDirectory() {
        return root.resolve("targets");
    }

    public Path getTlsDirectory() {
        return root.resolve("tls");
    }

    public Path getDataDirectory(String nodeName) {
        return root.resolve("nodes").resolve(nodeName);
    }

    public Path getLogDirectory() {
        return root.resolve("logs");
    }

    public Path getLogFile(String nodeName) {
        return getLogDirectory().resolve(nodeName + ".log");
    }

    public Path getHistoryFile(String workerName) {
        return getLogDirectory().resolve(workerName + ".history.jsonl");
    }

    /** Returns the directory for pid files. */
    public Path getRunDirectory() {
        return root.resolve("run");
    }
}
