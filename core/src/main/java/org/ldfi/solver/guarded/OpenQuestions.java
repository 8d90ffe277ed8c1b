package org.ldfi.solver.guarded;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.ldfi.solver.ProofProgress;

/** The questions that jobs are answering, all at one lineage version. */
final class OpenQuestions {
    /** @param isOptional whether the next round cancels the batch, and does not wait for it */
    record OpenQuestion(Question question, JobBatch batch, boolean isOptional) {}

    private final Function<Question, JobBatch> batchOpener;
    private final List<OpenQuestion> openQuestions = new ArrayList<>();

    /** The proofs and enumerations of this lineage version, which a repetition would answer alike. */
    private final Set<Question> askedQuestions = new HashSet<>();

    OpenQuestions(Function<Question, JobBatch> batchOpener) {
        this.batchOpener = batchOpener;
    }

    void startVersion() {
        askedQuestions.clear();
    }

    void askQuestion(Question question) {
        askedQuestions.add(question);
        openQuestions.add(new OpenQuestion(question, batchOpener.apply(question), false));
    }

    /** Does nothing if this version has had {@code question}. */
    void askOptionalQuestion(Question question) {
        if (askedQuestions.add(question)) {
            openQuestions.add(new OpenQuestion(question, batchOpener.apply(question), true));
        }
    }

    OpenQuestion findByJob(long jobId) {
        return openQuestions.stream()
                .filter(open -> open.batch().hasJob(jobId))
                .findFirst()
                .orElseThrow();
    }

    boolean isEmpty() {
        return openQuestions.isEmpty();
    }

    boolean isOpen(Predicate<Question> isSelected) {
        return openQuestions.stream().map(OpenQuestion::question).anyMatch(isSelected);
    }

    /** Returns the size of the smallest open audit, or {@link Integer#MAX_VALUE}. */
    int getSmallestAuditSize() {
        return openQuestions.stream()
                .map(OpenQuestion::question)
                .filter(Question.Audit.class::isInstance)
                .mapToInt(Question::size)
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    Optional<ProofProgress> getProofProgress() {
        return openQuestions.stream()
                .filter(open -> !open.isOptional())
                .map(OpenQuestion::batch)
                .filter(JobBatch::isSearchingSubproblems)
                .min(Comparator.comparingInt(JobBatch::getSize))
                .map(JobBatch::getProgress);
    }

    /** Removes the selected questions, and cancels those of their jobs that are open. */
    void closeQuestions(Predicate<OpenQuestion> isSelected) {
        openQuestions.stream().filter(isSelected).forEach(open -> open.batch().cancelJobs());
        openQuestions.removeIf(isSelected);
    }
}
