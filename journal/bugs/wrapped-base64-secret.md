# A secret was printed if its Base64 had line breaks

- **Found by:** a model tester of the masking of encoded secrets.
- **Symptom:** A service logged a key of 64 characters with `base64.encodebytes`, and the log excerpt had all of it, on two lines.
- **Cause:** Only the unbroken text was matched.
- **Fix:** In Base64 and hexadecimal, a line break may precede any character. It may be escaped for JSON or a URL, and the next line may be indented.
- **That was incomplete:** A logger may put a timestamp before each line, or cut the value off. `EncodedFragments` masks every part of 12 characters, and a shorter start or end within 1,024 characters of one.
  At most three characters stay at each end. Allowing any text at a line break in the pattern was rejected on paper: single digits on consecutive log lines would match, with exponential backtracking.
- **Test:** `SecretsTest.encodedValueIsMaskedAcrossLineBreaks`, `.encodedValueLeavesAtMostThreeCharactersAtEachEndWhereverItsLinesBreak`.
