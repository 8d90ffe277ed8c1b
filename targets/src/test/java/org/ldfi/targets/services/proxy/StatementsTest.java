package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.CommandNamesTest.formatResp;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '^', textBlock = """
            select | SELECT price  FROM orders WHERE id = -7 AND paid = TRUE | SELECT price FROM orders WHERE id = ? AND paid = ?
            select | /* trace ab */ SELECT "a" FROM t1 WHERE b = 'it''s ann' | SELECT "a" FROM t1 WHERE b = ?
            select | SELECT a FROM t WHERE b = "ann" OR c = $$bob$$          | SELECT a FROM t WHERE b = ? OR c = ?
            select | SELECT a FROM t WHERE b IN ($1, $2) AND c = $3          | SELECT a FROM t WHERE b IN (?) AND c = ?
            select | SELECT a FROM t WHERE b IN (SELECT c FROM u)            | SELECT a FROM t WHERE b IN (SELECT c FROM u)
            insert | INSERT INTO t(a) VALUES ("ann"), ("bob")                | INSERT INTO t(a) VALUES?
            update | UPDATE t SET a = 'cut off                               | UPDATE t SET a = ?
            get    | get cart:17:items                                       | get cart:_:items
            get    | get session:qwzxmnvk                                    | get session:_
            set    | set note 0 0 8 from ann                                 | ^^
            """)
    void statementHoldsNoValue(String name, String sample, String expected) {
        assertThat(readStatement(name, sample)).isEqualTo(expected);
    }

    @Test
    void parametersAndPasswordsAreOmitted() {
        assertThat(readStatement("execute", "SELECT a FROM t WHERE b = $1\0ann"))
                .isEqualTo("SELECT a FROM t WHERE b = ?");
        assertThat(readStatement("set", formatResp("SET", "cart:items", "ann"))).isEqualTo("set cart:items");
        assertThat(readStatement("auth", formatResp("AUTH", "ann:swordfish"))).isEmpty();
    }

    private static String readStatement(String name, String sample) {
        return Message.ofCommand(MessageContent.ofValues("db.0.tcp." + name, sample), "", false)
                .getStatement();
    }
}
