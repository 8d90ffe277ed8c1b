package org.ldfi.model;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes lists of words as English text. */
public final class WordLists {
    /** Fewer names than this are shorter when they are written out. */
    private static final int MIN_FOLDED_COUNT = 4;

    private WordLists() {}

    /** Returns text such as {@code a, b and c}. {@code words} must not be empty. */
    public static String joinWords(List<String> words, String conjunction) {
        int lastIndex = words.size() - 1;
        return (lastIndex == 0 ? "" : String.join(", ", words.subList(0, lastIndex)) + " " + conjunction + " ")
                + words.get(lastIndex);
    }

    /** Joins {@code names} with "and". Many names that differ only in a number become one item, such as {@code shard-N (20 of them)}. */
    public static String foldNames(List<String> names) {
        Map<String, List<String>> namesByPattern = new LinkedHashMap<>();
        names.forEach(name -> namesByPattern
                .computeIfAbsent(name.replaceAll("(?<![@0-9])[0-9]+", "N"), pattern -> new ArrayList<>())
                .add(name));
        List<String> items = new ArrayList<>();
        namesByPattern.forEach((pattern, members) -> items.addAll(
                members.size() < MIN_FOLDED_COUNT ? members : List.of(pattern + " (" + members.size() + " of them)")));
        return joinWords(items, "and");
    }
}
