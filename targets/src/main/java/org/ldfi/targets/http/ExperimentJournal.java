package org.ldfi.targets.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A file of the experiments whose answers are not confirmed yet, one JSON object on each line. */
record ExperimentJournal(Path file) {
    private static final int FORMAT_VERSION = 3;

    private record Line(
            int version,
            long seed,
            Map<String, String> request,
            List<String> faults,
            @Nullable Boolean passed) {}

    /** Returns whether each experiment passed. A line that a crash cut short is skipped: its answer was never given. */
    Map<Experiment, Boolean> readExperiments() {
        Map<Experiment, Boolean> experiments = new LinkedHashMap<>();
        try {
            byte[] content = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
            for (String text :
                    new String(content, StandardCharsets.UTF_8).lines().toList()) {
                addExperiment(text, experiments);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return experiments;
    }

    private void addExperiment(String text, Map<Experiment, Boolean> experiments) {
        try {
            Line line = JsonMapper.shared().readValue(text, Line.class);
            if (line.version() > FORMAT_VERSION) {
                throw new InputException(
                        file + ": unsupported version " + line.version() + "; this release reads " + FORMAT_VERSION);
            }
            experiments.put(
                    new Experiment(line.seed(), new Request(line.request()), FaultSet.parse(line.faults())),
                    !Boolean.FALSE.equals(line.passed()));
        } catch (JacksonException e) {
            // The line is empty or was cut short.
        }
    }

    synchronized void appendExperiment(Experiment experiment, boolean hasPassed) {
        Line line = new Line(
                FORMAT_VERSION,
                experiment.seed(),
                experiment.request().attributes(),
                experiment.faults().getIds(),
                hasPassed);
        try {
            Files.writeString(
                    file,
                    "\n" + JsonMapper.shared().writeValueAsString(line),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND,
                    StandardOpenOption.DSYNC);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
