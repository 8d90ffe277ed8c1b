package org.ldfi.targets.external;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.TargetException;
import org.ldfi.targets.external.SecondAnswerCheck.LastAnswer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads each line of one process as soon as it is written, so that a second answer is logged even if the campaign is interrupted while the
 * process is idle. Thread-safe.
 */
final class AnswerReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(AnswerReader.class);

    private final LineReader lines;
    private final SecondAnswerCheck secondAnswers;
    private final CompletableFuture<Void> endOfOutput = new CompletableFuture<>();

    private @Nullable Question pendingQuestion;
    private @Nullable LastAnswer lastAnswer;
    /** The first line that answered no question. It fails the pending question and each later one. */
    private @Nullable Throwable firstFailure;

    private record Question(long id, @Nullable FaultSet faults, CompletableFuture<Optional<Answer>> answer) {}

    AnswerReader(InputStream output, SecondAnswerCheck secondAnswers) {
        this.lines = new LineReader(output, EvidenceReader.MAX_ANSWER_BYTES, this::checkPartialLine);
        this.secondAnswers = secondAnswers;
    }

    /** Call it before the question is written. {@code faults} is null for a probe. The result is empty if the output ends first. */
    synchronized CompletableFuture<Optional<Answer>> expectAnswer(long id, @Nullable FaultSet faults) {
        if (firstFailure != null) {
            return CompletableFuture.failedFuture(firstFailure);
        } else if (endOfOutput.isDone()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        pendingQuestion = new Question(id, faults, new CompletableFuture<>());
        return pendingQuestion.answer();
    }

    /** Returns whether the process has given an answer, and no question is pending. */
    synchronized boolean isIdle() {
        return lastAnswer != null && pendingQuestion == null;
    }

    CompletableFuture<Void> getEndOfOutput() {
        return endOfOutput.copy();
    }

    /** Blocks until the end of the output. */
    void readLines() {
        try {
            for (ByteBuffer line = lines.readLine(); line != null; line = lines.readLine()) {
                readLine(line);
            }
            readUnterminatedLine();
        } catch (IOException e) {
            // The process has been stopped, which ends its output.
            readUnterminatedLine();
        } catch (RuntimeException | Error e) {
            recordUnreadableLine(e);
        } finally {
            recordEndOfOutput();
        }
    }

    private void readLine(ByteBuffer line) {
        try {
            recordAnswer(EvidenceReader.parseAnswer(line));
        } catch (MalformedAnswerException e) {
            checkSecondAnswers(line);
            if (!recordFailure(new TargetException("the target's answer is malformed: " + e.getMessage()))) {
                // It is a log line, like those of the standard error that the process shares with this one.
                System.err.println(StandardCharsets.UTF_8.decode(line));
            }
        } catch (LimitExceededException e) {
            recordUnreadableLine(e);
        }
    }

    /** An idle process may never end this line. Only one that may end with an answer is parsed. */
    private void checkPartialLine(ByteBuffer line) {
        if (line.get(line.limit() - 1) == '}' && isIdle()) {
            checkSecondAnswers(line);
        }
    }

    /** The bytes after the last line feed answer no question. */
    private void readUnterminatedLine() {
        ByteBuffer line = lines.getPartialLine();
        if (line.hasRemaining()) {
            checkSecondAnswers(line);
            if (isIdle()) {
                System.err.println(StandardCharsets.UTF_8.decode(line));
            }
        }
    }

    /** A second answer without a line feed is at the start of {@code line}, before whatever the process has written next. */
    private synchronized void checkSecondAnswers(ByteBuffer line) {
        LastAnswer last = lastAnswer;
        if (last != null) {
            EvidenceReader.parseLeadingAnswers(line).forEach(answer -> secondAnswers.checkAnswer(answer, last));
        }
    }

    private synchronized void recordAnswer(Answer answer) {
        Question question = pendingQuestion;
        if (question != null && answer.id() == question.id()) {
            pendingQuestion = null;
            lastAnswer = new LastAnswer(answer, question.faults());
            question.answer().complete(Optional.of(answer));
            return;
        }
        if (lastAnswer != null) {
            secondAnswers.checkAnswer(answer, lastAnswer);
        }
        recordFailure(new TargetException("the target's answer has the id of another experiment"));
    }

    private void recordUnreadableLine(Throwable cause) {
        if (!recordFailure(cause)) {
            LOGGER.warn("cannot read the output of the target after its last answer: {}", cause.getMessage());
        }
    }

    /** Returns whether a question was pending. */
    private synchronized boolean recordFailure(Throwable failure) {
        firstFailure = firstFailure == null ? failure : firstFailure;
        Question question = pendingQuestion;
        pendingQuestion = null;
        return question != null && question.answer().completeExceptionally(failure);
    }

    private synchronized void recordEndOfOutput() {
        endOfOutput.complete(null);
        if (pendingQuestion != null) {
            pendingQuestion.answer().complete(Optional.empty());
        }
    }
}
