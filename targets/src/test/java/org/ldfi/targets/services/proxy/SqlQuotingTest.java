package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlQuotingTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '^', textBlock = """
            SELECT a /*!99999 it's */ FROM t WHERE b = 'x */ ann' | SELECT a
            SELECT a /*M! it's */ FROM t WHERE b = 'x */ ann'     | SELECT a
            SELECT a /*! # it's~*/ FROM t WHERE b = 'x */ ann'    | SELECT a
            SELECT a /*!50000 , 'ann' */ FROM t WHERE b = 'bob'   | SELECT a FROM t WHERE b = ?
            """)
    void statementEndsBeforeAnExecutableCommentWhoseEndDependsOnTheServer(String query, String expectedStatement) {
        MessageContent command =
                MessageContent.ofValues("db.0.tcp.select", SqlQuoting.normalizeMysql(query.replace('~', '\n')));

        assertThat(Statements.readStatement(command, "t")).isEqualTo(expectedStatement);
    }
}
