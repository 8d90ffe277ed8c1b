# A long `${env.NAME}` value overflowed the stack

Found by an independent model tester.

**How it showed.** Several kilobytes of JSON in a variable gave exit code 4, sometimes with the value in the message.

**Cause.** One regular expression had several groups for each punctuation character, and the matcher recurses for each group.

**Fix.** `EncodedValuePattern` matches the value in segments of at most 128 characters.

**Test.** `SecretsTest.valueOfManyKilobytesIsMaskedOnlyWhereItIsWhole`.

**Cost.** None measured.
