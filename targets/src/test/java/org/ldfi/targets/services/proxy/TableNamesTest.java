package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.CommandNamesTest.formatResp;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.model.Request;

class TableNamesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '^', textBlock = """
            select  | SELECT * FROM orders WHERE id = 7                      | orders
            select  | /* from app */ SELECT 'from ann' FROM "t1"."prices"    | prices
            select  | SELECT 'it\\'s from ann'                               | ^^
            insert  | insert into `events_2027`(id) values (1)               | events__
            execute | UPDATE stock SET n = n - 1 FROM orders                 | stock
            select  | SELECT EXTRACT(EPOCH FROM created_at) FROM orders      | orders
            select  | SELECT a IS DISTINCT FROM b FROM orders                | orders
            select  | select id::text from orders                            | orders
            select  | SELECT 1 FROM ONLY orders                              | orders
            update  | UPDATE LOW_PRIORITY IGNORE orders SET n = 1            | orders
            select  | SELECT SUBSTRING(lower(name) FROM n) FROM orders       | orders
            select  | SELECT EXTRACT(DAY FROM (SELECT max(t) FROM orders))   | orders
            select  | SELECT (SELECT max(n) FROM rates) * n FROM orders      | rates+orders
            select  | SELECT EXISTS (SELECT 1 FROM orders) FROM dual         | orders+dual
            select  | SELECT * FROM (SELECT trim(f(a) FROM b) FROM orders) o | orders
            select  | SELECT * FROM (SELECT * FROM orders) o FOR UPDATE OF o | orders
            with    | WITH u AS (UPDATE orders SET n = 1) SELECT * FROM u    | orders+u
            select  | SELECT EXISTS (SELECT 1 FROM orders)                   | orders
            get     | get cart:17                                            | cart
            set     | set note 0 0 8 from ann                                | ^^
            """)
    void tableHoldsNoValue(String name, String sample, String expected) {
        assertThat(readTable(name, sample)).isEqualTo(expected);
    }

    @Test
    void keyCountsOnlyWithAPrefix() {
        assertThat(readTable("get", formatResp("GET", "cart:ann"))).isEqualTo("cart");
        assertThat(readTable("get", formatResp("GET", "ann"))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "alice:cart, alice, _:cart",
        "bob:cart:17, Bob, _:cart",
        "acme:bob2:cart, bob2, _:cart",
        "alice:prices, alice, _:prices",
        "cart:alice, alice, cart",
        "cart:17, cart, cart",
        "cart:acme, cart, cart",
        "1:cart, 1, ''"
    })
    void attributeValueAtTheStartOfAKeyIsMaskedIfANameFollows(String key, String attributeValue, String expected) {
        Request request = new Request(Map.of("tenant", "acme", "value", attributeValue));

        assertThat(readTable("get", formatResp("GET", key), request)).isEqualTo(expected);
        assertThat(readTable("get", "get " + key + "\r\n", request)).isEqualTo(expected);
    }

    @Test
    @ExpectedFailure
    void keysThatStartWithAUserNameThatIsNoAttributeHaveOneTable() {
        assertThat(readTable("get", formatResp("GET", "alice:cart")))
                .isEqualTo(readTable("get", formatResp("GET", "bob:cart")));
    }

    @Test
    @ExpectedFailure
    void prefixesThatAnAttributeSelectsAreDifferentTables() {
        assertThat(readTable("get", "get cart:items", new Request(Map.of("view", "cart"))))
                .isNotEqualTo(readTable("get", "get price:items", new Request(Map.of("view", "price"))));
    }

    @Test
    @ExpectedFailure
    void keysWithOnlyAUserNameAndAnIdHaveOneTable() {
        assertThat(readTable("get", "get alice:17", new Request(Map.of("user", "alice"))))
                .isEqualTo(readTable("get", "get bob:17", new Request(Map.of("user", "bob"))));
    }

    @Test
    void mongoCommandHasItsCollection() {
        String header = "\0".repeat(12) + "\335\7" + "\0".repeat(11);

        assertThat(readTable("update", header + "\2update\0\7\0\0\0orders\0")).isEqualTo("orders");
    }

    private static String readTable(String name, String sample) {
        return readTable(name, sample, Request.EMPTY);
    }

    private static String readTable(String name, String sample, Request request) {
        return Message.ofCommand(MessageContent.ofValues("db.0.tcp." + name, sample), "", false)
                .getTable(request);
    }
}
