package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.RunNotes;
import org.ldfi.targets.services.config.ServicesReader;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Observations;
import org.ldfi.targets.services.judge.ExperimentJudge.AnswerMode;
import org.ldfi.targets.services.run.EvidenceBuilder;
import org.ldfi.targets.services.run.ServiceEnvironment;

/** A fake judge passes every experiment, so no service starts. */
class EarlyAnswersTest {
    private static final Experiment FAULT_FREE = new Experiment(1, Request.EMPTY, FaultSet.EMPTY);
    private static final Experiment ERROR = FAULT_FREE.withFaults(FaultSet.parse(List.of("error:store.get.x@1")));

    private final List<Experiment> judgedFaults = new CopyOnWriteArrayList<>();
    private final List<AnswerMode> faultFreeModes = new CopyOnWriteArrayList<>();

    @TempDir
    private Path directory;

    private ServiceEnvironment environment;
    private EarlyAnswers answers;

    @AfterEach
    void closeAnswers() {
        answers.close();
        environment.close();
    }

    @Test
    void aFaultInScopeIsJudgedOnceAndBeforeTheSearchAsksForIt() throws Exception {
        startEarlyAnswer();

        answers.getAnswer(ERROR, AnswerMode.REQUIRED);

        assertThat(judgedFaults).containsExactly(ERROR);
        assertThat(faultFreeModes).containsExactly(AnswerMode.UNWATCHED, AnswerMode.REQUIRED);
    }

    @Test
    void aNewNameOutdatesAnEarlyAnswer() throws Exception {
        startEarlyAnswer();
        environment.names.markBackground("store.0.tcp.get");

        answers.getAnswer(ERROR, AnswerMode.REQUIRED);

        assertThat(judgedFaults).containsExactly(ERROR, ERROR);
    }

    @Test
    void lateWorkOfTheBaselineOutdatesAnEarlyAnswer() throws Exception {
        startEarlyAnswer();
        environment.settleTimes.addSettleTime(FAULT_FREE, Duration.ofSeconds(5));

        answers.getAnswer(ERROR, AnswerMode.REQUIRED);

        assertThat(judgedFaults).containsExactly(ERROR, ERROR);
    }

    @ParameterizedTest
    @CsvSource({"cat, 2, UNWATCHED", "cat, 1, REQUIRED", "cat state.db, 2, REQUIRED"})
    void onlyTheFirstAnswerMayLackItsWindow(String command, int copyCount, AnswerMode expectedMode) throws Exception {
        Files.createFile(directory.resolve("state.db"));
        createAnswers(command, copyCount);
        answers.defersWindow.set(true);

        answers.getAnswer(FAULT_FREE, AnswerMode.REQUIRED);
        answers.getAnswer(FAULT_FREE, AnswerMode.REQUIRED);

        assertThat(faultFreeModes).containsExactly(expectedMode, AnswerMode.REQUIRED);
    }

    private void startEarlyAnswer() throws Exception {
        createAnswers("cat", 2);
        answers.resetAnswers(fault -> fault.kind() == FaultKind.ERROR);
        answers.getAnswer(FAULT_FREE, AnswerMode.REQUIRED);
        await().atMost(Duration.ofMinutes(1)).until(() -> !judgedFaults.isEmpty());
    }

    private void createAnswers(String command, int copyCount) {
        String text = """
                version: 1
                copies: %d
                services: {front: {start: '%s'}, store: {start: cat}}
                request: {service: front, path: /}
                """.formatted(copyCount, command);
        environment = new ServiceEnvironment(ServicesReader.parse(text, "services.yaml", directory));
        answers = new EarlyAnswers(environment, this::judgeExperiment);
    }

    private Evidence judgeExperiment(Experiment experiment, AnswerMode mode) {
        if (experiment.equals(FAULT_FREE)) {
            faultFreeModes.add(mode);
        } else {
            environment.getCache().addAnswer(experiment, environment.settleTimes.getVersion(experiment));
            judgedFaults.add(experiment);
        }
        Call call = new Call(
                "store.get.x@1", "store.get.x", "store.0", "front.0", "200", "200", 0, 0, 0, "/x ", "", 0, List.of());
        return EvidenceBuilder.buildEvidence(
                Observations.createRun(true, FaultSet.EMPTY, List.of(call)), List.of(), RunNotes.NONE);
    }
}
