package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.CommandNamesTest.formatResp;

import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.Request;

class StatementsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '^', textBlock = """
            select | SELECT price  FROM orders WHERE id = -7 AND paid = TRUE | SELECT price FROM orders WHERE id = ? AND paid = ?
            select | /* trace ab */ SELECT "a" FROM t1 WHERE b = 'it''s ann' | SELECT "a" FROM t1 WHERE b = ?
            select | SELECT a FROM t WHERE b IN ($1, $2) AND c = $3          | SELECT a FROM t WHERE b IN (?) AND c = ?
            select | SELECT a FROM t WHERE b IN (SELECT c FROM u)            | SELECT a FROM t WHERE b IN (SELECT c FROM u)
            insert | INSERT INTO t(a) VALUES ("ann"), ("bob")                | INSERT INTO t(a) VALUES?
            update | UPDATE t SET a = 'cut off                               | UPDATE t SET a = ?
            get    | get cart:17:items                                       | get cart:_:items
            get    | get session:qwzxmnvk                                    | get session:_
            set    | set note 0 0 8 from ann                                 | set (key with the digest ntmr)
            get    | get Qwz3mnvk-ann                                        | ^^
            """)
    void statementHoldsNoValue(String name, String sample, String expected) {
        assertThat(readStatement(name, sample)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "keycart, keyprice, false",
        "user_cart_17, user_price_17, false",
        "CartItems.17, CartTotal.17, false",
        "cart_17, cart_18_ann, true",
        "cart-a3f9, cart-Xq-7z, true"
    })
    void keysWithoutAColonAreComparedByTheirFirstWords(String key, String otherKey, boolean areEqual) {
        String statement = readStatement("get", formatResp("GET", key));

        assertThat(statement).matches("get \\(key with the digest [g-v]{4}\\)");
        assertThat(statement.equals(readStatement("get", "get " + otherKey + "\r\n")))
                .isEqualTo(areEqual);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '^', textBlock = """
            mysql    | SELECT a FROM t WHERE b = "ann"                         | SELECT a FROM t WHERE b = ?
            mysql    | SELECT a FROM "t" WHERE b = sha2("a'n\\'n", 256) OR 'bob' | SELECT a FROM "t" WHERE b = sha2(?, ?) OR ?
            mysql    | SELECT a FROM t # the user's row~WHERE b = 'ann'        | SELECT a FROM t WHERE b = ?
            mysql    | SELECT a AS `b's` FROM t WHERE c = 'ann'                | SELECT a AS `b_s` FROM t WHERE c = ?
            mysql    | SELECT a FROM t WHERE b = 'C:\\' AND c = 'ann'           | SELECT a FROM t WHERE b = ? AND c = ?
            mysql    | SELECT a FROM t WHERE b = "C:\\" AND c = "ann"           | SELECT a FROM t WHERE b = ? AND c = ?
            mysql    | SELECT a FROM t WHERE b = '\\' AND c = ' ann # '         | SELECT a FROM t WHERE b = ?
            mysql    | SELECT TRIM(BOTH 'x' FROM "ann") FROM "t"               | SELECT TRIM(BOTH ? FROM ?) FROM "t"
            mysql    | SELECT TRIM((SELECT a FROM "t") FROM "ann")             | SELECT TRIM((SELECT a FROM "t") FROM ?)
            mysql    | SELECT a, -- copied from~"ann" FROM t                   | SELECT a, ? FROM t
            postgres | SELECT a FROM t WHERE b = 'O\\'Ann' AND c = 'bob'        | SELECT a FROM t WHERE b = ? AND c = ?
            postgres | SELECT a AS "b's--" FROM t WHERE c = 'ann'              | SELECT a AS "b_s_" FROM t WHERE c = ?
            postgres | SELECT a /* b /* c */ d's */ FROM t WHERE e = 'ann'     | SELECT a FROM t WHERE e = ?
            mysql    | SELECT a--3, 'x~y' FROM t WHERE b = 'ann'               | SELECT a- ?, ? FROM t WHERE b = ?
            mysql    | SELECT a, --~"ann" FROM t                               | SELECT a, ? FROM t
            mysql    | SELECT a FROM t /*! WHERE b = 'x */ ann' */ LIMIT 1     | SELECT a FROM t LIMIT ?
            mysql    | SELECT a FROM t /*M! WHERE b = "x */ ann                | SELECT a FROM t
            mysql    | SELECT TRIM(@select FROM "ann") FROM t                  | SELECT TRIM(@select FROM ?) FROM t
            postgres | SELECT a -- user's row<CR>FROM t WHERE b = 'x~ann'      | SELECT a FROM t WHERE b = ?
            postgres | SELECT a FROM t WHERE c = $é$ann x$é$                   | SELECT a FROM t WHERE c = ?
            postgres | SELECT a FROM t WHERE c = $$bob$$                       | SELECT a FROM t WHERE c = ?
            postgres | SELECT "a" FROM t WHERE b = $KEY$a'nn$KEY$ OR c = 'bob' | SELECT "a" FROM t WHERE b = ? OR c = ?
            postgres | SELECT a #> 'ann\\' FROM t WHERE b = 'bob' OR c = $1     | SELECT a #> ? FROM t WHERE b = ? OR c = ?
            """)
    void noStringOfADialectIsKept(String dialect, String sample, String expected) {
        String text = sample.replace('~', '\n').replace("<CR>", "\r");

        assertThat(readStatement(
                        "select",
                        dialect.equals("mysql") ? SqlQuoting.normalizeMysql(text) : SqlQuoting.normalizePostgres(text)))
                .isEqualTo(expected);
    }

    @Test
    void noRandomStringIsKeptWithOrWithoutBackslashEscapes() {
        List<String> parts = List.of("ann", " ", "'", "\"", "\\", "#", "-- ", "/*", "*/", "`", "(", "$$", "\n");
        String expected = "SELECT a FROM t WHERE b = ? OR c = ? OR d = ?";
        Random random = new Random(1);
        int completeCount = 0;
        for (int index = 0; index < 20_000; index++) {
            boolean hasEscapes = random.nextBoolean();
            String text = Pattern.compile("\\?").matcher(expected).replaceAll(parameter -> {
                String value = random.ints(random.nextInt(5), 0, parts.size())
                        .mapToObj(parts::get)
                        .collect(Collectors.joining());
                String content = hasEscapes ? value.replaceAll("[\\\\'\"]", "\\\\$0") : value.replace("'", "''");
                return Matcher.quoteReplacement("'" + content + "'");
            });
            String statement = readStatement(
                    "select", index % 2 == 0 ? SqlQuoting.normalizeMysql(text) : SqlQuoting.normalizePostgres(text));

            assertThat(expected).as(text).startsWith(statement);
            completeCount += statement.equals(expected) ? 1 : 0;
        }
        assertThat(completeCount).isGreaterThan(18_000);
    }

    @Test
    void preparedMysqlStatementKeepsNoString() {
        CommandNames names = new CommandNames();
        String prepare = "\1\0\0\0\26SELECT a FROM t WHERE b = \"ann\" AND c = ?";
        names.readCommand(CommandFramer.Dialect.MYSQL, prepare);
        names.readMysqlReply(prepare, "\1\0\0\1\0\7\0\0\0");

        CommandNames.Command command = names.readCommand(CommandFramer.Dialect.MYSQL, "\1\0\0\0\27\7\0\0\0");

        assertThat(readStatement(command.name(), command.sample())).isEqualTo("SELECT a FROM t WHERE b = ? AND c = ?");
    }

    @ParameterizedTest
    @CsvSource({"quota:SECRET, get quota:_, quota", "SECRET:quota, get _:quota, ''"})
    void secretWithAColonLeavesNoSegment(String key, String expectedStatement, String expectedTable) {
        Secrets.addSecret("STATEMENT_KEY", "first-segment:second-segment");
        Secrets.addSavedValue("token", "/token", "saved-segment:other-segment");

        for (String secret : List.of("first-segment:second-segment", "saved-segment:other-segment")) {
            Message command = Message.ofCommand(
                    MessageContent.ofValues("db.0.tcp.get", formatResp("GET", key.replace("SECRET", secret))),
                    "",
                    false);

            assertThat(command.getStatement()).isEqualTo(expectedStatement);
            assertThat(command.getTable(Request.EMPTY)).isEqualTo(expectedTable);
        }
    }

    @Test
    void parametersAndPasswordsAreOmitted() {
        assertThat(readStatement("execute", "SELECT a FROM t WHERE b = $1\0ann"))
                .isEqualTo("SELECT a FROM t WHERE b = ?");
        assertThat(readStatement("set", formatResp("SET", "cart:items", "ann"))).isEqualTo("set cart:items");
        assertThat(readStatement("auth", formatResp("AUTH", "ann:swordfish"))).isEmpty();
        assertThat(readStatement("auth", formatResp("AUTH", "swordfish"))).isEmpty();
    }

    private static String readStatement(String name, String sample) {
        return Message.ofCommand(MessageContent.ofValues("db.0.tcp." + name, sample), "", false)
                .getStatement();
    }
}
