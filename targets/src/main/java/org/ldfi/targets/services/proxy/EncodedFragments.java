package org.ldfi.targets.services.proxy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Finds parts of the Base64 and hexadecimal forms of secrets, as a logger leaves them when it cuts a form off, or puts a prefix before
 * each of its lines. Thread-safe.
 */
final class EncodedFragments {
    /** A fragment of this length has at least 48 bits, and so does not occur by chance. */
    private static final int MIN_FRAGMENT_LENGTH = 12;

    /** The start or the end of a form is masked from this length on, if it lies near the rest. A shorter one holds at most two bytes. */
    private static final int MIN_REMAINDER_LENGTH = 4;

    /** Two lines of a form may have this many characters between them. */
    private static final int MAX_GAP_LENGTH = 1024;

    /** Half of the shortest form. */
    private static final int SEED_LENGTH = 5;

    private final Map<String, List<Seed>> seedsByText = new HashMap<>();

    private record Seed(String form, int index, String placeholder) {}

    record Fragment(int startIndex, int endIndex, String placeholder) {}

    synchronized void addForm(String form, String placeholder) {
        for (int index = 0; index + SEED_LENGTH <= form.length(); index++) {
            seedsByText
                    .computeIfAbsent(form.substring(index, index + SEED_LENGTH), text -> new ArrayList<>(1))
                    .add(new Seed(form, index, placeholder));
        }
    }

    /** Returns the fragments in {@code text}, sorted by their start. They may overlap. */
    synchronized List<Fragment> listFragments(String text) {
        List<Fragment> fragments = new ArrayList<>();
        for (int index = 0; !seedsByText.isEmpty() && index + SEED_LENGTH <= text.length(); index++) {
            for (Seed seed : seedsByText.getOrDefault(text.substring(index, index + SEED_LENGTH), List.of())) {
                if (!text.regionMatches(index - 1, seed.form(), seed.index() - 1, 1)) {
                    fragments.addAll(extendSeed(text, index, seed));
                }
            }
        }
        fragments.sort(Comparator.comparingInt(Fragment::startIndex));
        return fragments;
    }

    /** Returns {@code text} with what {@code replacer} returns for the placeholder of each fragment. */
    String replaceAll(String text, UnaryOperator<String> replacer) {
        StringBuilder result = new StringBuilder();
        int index = 0;
        for (Fragment fragment : listFragments(text)) {
            if (fragment.startIndex() >= index) {
                result.append(text, index, fragment.startIndex()).append(replacer.apply(fragment.placeholder()));
            }
            index = Math.max(index, fragment.endIndex());
        }
        return result.append(text, index, text.length()).toString();
    }

    /** Returns the fragment that starts with {@code seed} at {@code startIndex}, and the short remainders of its form; or nothing. */
    private static List<Fragment> extendSeed(String text, int startIndex, Seed seed) {
        String form = seed.form();
        int length = SEED_LENGTH;
        while (text.regionMatches(startIndex + length, form, seed.index() + length, 1)) {
            length++;
        }
        int endIndex = startIndex + length;
        List<Fragment> fragments = new ArrayList<>(List.of(new Fragment(startIndex, endIndex, seed.placeholder())));
        if (isRemainderLength(seed.index())) {
            int windowIndex = Math.max(0, startIndex - MAX_GAP_LENGTH);
            int offset = text.substring(windowIndex, startIndex).lastIndexOf(form.substring(0, seed.index()));
            if (offset >= 0) {
                fragments.add(
                        new Fragment(windowIndex + offset, windowIndex + offset + seed.index(), seed.placeholder()));
            }
        }
        int tailLength = form.length() - seed.index() - length;
        if (isRemainderLength(tailLength)) {
            int offset = text.substring(endIndex, Math.min(text.length(), endIndex + MAX_GAP_LENGTH))
                    .indexOf(form.substring(form.length() - tailLength));
            if (offset >= 0) {
                fragments.add(new Fragment(endIndex + offset, endIndex + offset + tailLength, seed.placeholder()));
            }
        }
        int totalLength = fragments.stream()
                .mapToInt(fragment -> fragment.endIndex() - fragment.startIndex())
                .sum();
        return totalLength >= Math.min(MIN_FRAGMENT_LENGTH, form.length() - MIN_REMAINDER_LENGTH + 1)
                ? fragments
                : List.of();
    }

    private static boolean isRemainderLength(int length) {
        return length >= MIN_REMAINDER_LENGTH && length < MIN_FRAGMENT_LENGTH;
    }
}
