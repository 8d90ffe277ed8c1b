package org.ldfi.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.model.InputException;
import org.ldfi.model.TargetException;
import org.ldfi.report.text.Formats;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point, which maps every failure to a message and an exit code. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        if (arguments.length > 0 && arguments[0].equals("run")) {
            WarmUp.start();
        }
        DeadlineWriter out = new DeadlineWriter(new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8));
        DeadlineWriter err = new DeadlineWriter(new PrintWriter(new FileOutputStream(FileDescriptor.err), true, UTF_8));
        int exitCode = executeCommand(out, err, arguments);
        // PrintWriter hides a failed write, and a list that a full disk has cut short must not look complete.
        if (out.checkError()) {
            exitCode = ExitCode.INTERNAL_ERROR;
            // A pipe that its reader has closed, as head does, needs no message.
            if (Files.isRegularFile(Path.of("/dev/stdout"))) {
                err.println("ldfi: cannot write to standard output");
            }
        }
        System.exit(exitCode);
    }

    /** Runs one command in this process and returns its exit code. */
    public static int execute(PrintWriter out, PrintWriter err, String... arguments) {
        return executeCommand(new DeadlineWriter(out), new DeadlineWriter(err), arguments);
    }

    private static int executeCommand(DeadlineWriter out, DeadlineWriter err, String... arguments) {
        try {
            return LdfiCommand.createCommandLine(arguments)
                    .setOut(out)
                    .setErr(err)
                    .setExpandAtFiles(false)
                    .setCaseInsensitiveEnumValuesAllowed(true)
                    .setParameterExceptionHandler((exception, unused) -> reportUsageError(exception, err))
                    .setExecutionExceptionHandler((exception, command, parsed) -> reportFailure(exception, err))
                    .execute(arguments);
        } catch (RuntimeException | Error failure) {
            // The JVM's exit code for an uncaught error is 1, which would read as a finding.
            return reportFailure(failure, err);
        } finally {
            out.flush();
            err.flush();
        }
    }

    private static int reportUsageError(ParameterException exception, PrintWriter err) {
        CommandLine command = exception.getCommandLine();
        if (command.getParent() == null
                && command.getParseResult().originalArgs().isEmpty()) {
            command.usage(err);
            return ExitCode.BAD_INPUT;
        }
        printError("ldfi: " + exception.getMessage(), err);
        UnmatchedArgumentException.printSuggestions(exception, err);
        err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return ExitCode.BAD_INPUT;
    }

    private static int reportFailure(Throwable failure, PrintWriter err) {
        if (failure instanceof InputException) {
            printError("ldfi: " + failure.getMessage(), err);
            return ExitCode.BAD_INPUT;
        }
        if (failure instanceof IncompleteException) {
            printError("ldfi: incomplete: " + failure.getMessage(), err);
            return ExitCode.INCOMPLETE;
        }
        if (failure instanceof UnavailableException) {
            printError("ldfi: the coordinator is unavailable: " + failure.getMessage(), err);
            return ExitCode.INCOMPLETE;
        }
        if (failure instanceof TargetException) {
            // A signal stops the target, and decides the exit code.
            if (!InterruptNotice.isShuttingDown()) {
                printError("ldfi: the target gave no usable answer: " + failure.getMessage(), err);
            }
            return ExitCode.INCOMPLETE;
        }
        if (Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(OutOfMemoryError.class::isInstance)) {
            err.println(
                    "ldfi: the heap of " + (Runtime.getRuntime().maxMemory() >> 20)
                            + " MiB is exhausted; raise it with LDFI_JAVA_OPTIONS=-Xmx..., or use fewer --workers or a smaller input");
            return ExitCode.INTERNAL_ERROR;
        }
        Optional<Throwable> ioFailure = Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .filter(cause -> cause instanceof IOException || cause instanceof UncheckedIOException)
                .findFirst();
        if (ioFailure.isPresent()) {
            // A full disk is a fault of the machine, about which a stack trace says nothing.
            printError("ldfi: I/O error: " + ioFailure.get().getMessage(), err);
            return ExitCode.INTERNAL_ERROR;
        }
        printError(
                "ldfi: internal error: " + ExceptionUtils.getStackTrace(failure).stripTrailing(), err);
        return ExitCode.INTERNAL_ERROR;
    }

    /** A message may quote a stored directory or another client's campaign, so only its line breaks and tabs stay. */
    private static void printError(String message, PrintWriter err) {
        err.println(Formats.sanitizeLines(message));
    }
}
