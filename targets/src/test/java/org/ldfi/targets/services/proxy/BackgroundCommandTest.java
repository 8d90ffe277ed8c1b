package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.CommandNamesTest.formatResp;
import static org.ldfi.targets.services.proxy.Sockets.passText;

import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.FaultSet;

/** A poll of a plain TCP service hides only what the idle system repeats. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackgroundCommandTest {
    private static final String NIL = "$-1\r\n";

    @RegisterExtension
    final ProxyFixture fixture = new ProxyFixture();

    /** A command is followed by its reply, if that is not nil. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET flags                | GET flags                             |
            GET user:1               | GET user:1, GET user:2                | get@1
            SET time 1, SET time 2   | SET time 3, SET time RUN_ID           | set@1
            RPOP jobs                | RPOP jobs, RPOP jobs=7, RPOP jobs=7   | receive@1 receive@2
            GET last                 | GET last=RUN_ID, GET last=RUN_ID      | receive@1
            GET count=1              | GET count=25                          |
            DEL pending=0            | DEL pending=0, DEL pending=1          | receive@1
            MULTI, GET flags, EXEC   | MULTI, INCR k, EXEC, MULTI, EXEC      | exec@1 incr@1
            BEGIN, RPOP jobs, COMMIT | BEGIN, RPOP jobs=7, COMMIT, COMMIT    | commit@1 receive@1
            """)
    void otherContentIsAnAttempt(String idleCommands, String runCommands, String expectedNames) throws Exception {
        assertThat(listAttempts(fixture, idleCommands, runCommands))
                .map(call -> call.path().replace("cache.0.tcp.", ""))
                .containsExactly(expectedNames == null ? new String[0] : expectedNames.split(" "));
    }

    @ParameterizedTest
    @CsvSource({"$-1|+PONG|, 0", "+PONG|$-1|, 0", "+PONG|, 0", "$2|on|+PONG|, 1"})
    void replyToAPingBesideThatToAPollIsNoDelivery(String replies, int expectedCount) throws Exception {
        listAttempts(fixture, "GET flags", "GET flags");
        ProxyFixture.Instance cache = fixture.startInstance("cache.0", Protocol.TCP);
        Socket caller = cache.connectCaller();
        Socket handler = cache.acceptCaller();
        fixture.beginRun();

        passText(caller, handler, formatResp("GET", "flags") + formatResp("PING"));
        passText(handler, caller, replies.replace("|", "\r\n"));

        assertThat(fixture.endRun().getCalls()).hasSize(expectedCount);
    }

    static List<CallRecord> listAttempts(ProxyFixture fixture, String idleCommands, String runCommands)
            throws Exception {
        ProxyFixture.Instance cache = fixture.startInstance("cache.0", Protocol.TCP);
        Socket caller = cache.connectCaller();
        Socket handler = cache.acceptCaller();
        fixture.registry.beginRun(new RunPlan(FaultSet.EMPTY, false));
        passCommands(caller, handler, idleCommands);
        List<IdleCommand> commands = fixture.registry.pollIdleCommands();
        long secondNanos = TimeUnit.SECONDS.toNanos(1);
        // Each command comes again a second later, unless it holds the time.
        fixture.traffic.learnBackground(IntStream.range(0, commands.size())
                .mapToObj(index -> new IdleCommand(
                        commands.get(index).content(),
                        index * secondNanos,
                        (index + (commands.get(index).content().callName().endsWith("set") ? 0 : 1)) * secondNanos))
                .toList());

        fixture.beginRun();
        passCommands(caller, handler, runCommands.replace("RUN_ID", fixture.run.getId()));
        return fixture.endRun().getCalls();
    }

    static void passCommands(Socket caller, Socket handler, String commands) throws IOException {
        for (String command : commands.split(", ", -1)) {
            String[] parts = command.split("=", -1);
            passText(caller, handler, formatResp(parts[0].split(" ")));
            passText(handler, caller, parts.length == 1 ? NIL : "$" + parts[1].length() + "\r\n" + parts[1] + "\r\n");
        }
    }
}
