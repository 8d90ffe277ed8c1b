package org.ldfi.cli;

import java.util.List;
import java.util.Objects;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.cli.report.SequentialSearch;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.FaultFilter;
import org.ldfi.report.DiagnosisFile;
import org.ldfi.report.compare.StoredAcceptances;
import org.ldfi.report.format.JUnitReport;
import org.ldfi.report.problem.ProblemFile;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.ExperimentRecord;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.store.UnfinishedRun;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/**
 * Uses idle cores, while a campaign starts, to load and link the code of its later phases. It touches no file, and nothing reads its results.
 * journal/start-up.md has the gains.
 */
final class WarmUp {
    /** With fewer processors, these threads would only delay the campaign. */
    private static final int MIN_PROCESSOR_COUNT = 4;

    private static final int MAX_FAULTS = 2;
    private static final int AUDIT_COUNT = 3;

    /** In the order in which a campaign needs them. */
    private static final List<Class<?>> DOCUMENT_TYPES = List.of(
            CampaignManifest.class,
            UnfinishedRun.class,
            ExperimentRecord.class,
            CampaignResult.class,
            StoredAcceptances.class,
            DiagnosisFile.class,
            ProblemFile.class);

    private WarmUp() {}

    static void start() {
        if (Runtime.getRuntime().availableProcessors() >= MIN_PROCESSOR_COUNT) {
            startThread(WarmUp::prepareDocuments);
            startThread(WarmUp::searchStarterMesh);
        }
    }

    private static void startThread(Runnable action) {
        Thread thread = new Thread(action, "warm-up");
        thread.setDaemon(true);
        // The campaign meets any such failure itself, and reports it.
        thread.setUncaughtExceptionHandler((failed, failure) -> {});
        thread.start();
    }

    static void prepareDocuments() {

        DOCUMENT_TYPES.forEach(StoreJson.MAPPER::writerFor);
        DOCUMENT_TYPES.forEach(StoreJson.MAPPER::readerFor);
        JUnitReport.loadWriter();
    }

    /** The initializers of protobuf's own descriptors form a cycle, which two threads must not enter at different classes. Each calls this first. */
    static void initializeProtobuf() {
        Objects.requireNonNull(CampaignDefinition.getDescriptor());
    }

    static Search searchStarterMesh() {
        initializeProtobuf();
        Mesh mesh = MeshFile.parse(InitCommand.readStarterMesh(), "warm-up");
        SearchOptions options = new SearchOptions(
                MAX_FAULTS,
                MAX_FAULTS,
                List.of(1L),
                mesh.requests(),
                FaultFilter.DEFAULT,
                SearchOptions.Mode.GUARDED,
                SearchOptions.Packing.ON,
                1,
                AUDIT_COUNT,
                List.of(),
                List.of(),
                1);
        return SequentialSearch.runSearch(options, Search.UNLIMITED_EXPERIMENTS, new Emulator(mesh));
    }
}
