# Error messages printed the escape sequences of a stored campaign

- **Found by:** an independent model tester of 0.6.0.
- **Symptom:** An owner or a file name with ESC cleared the reader's terminal.
- **Cause:** `Main` printed exceptions unchanged.
- **Fix:** It replaces every control character except line feeds and tabs, in all messages.
- **Test:** `ErrorTextTest`.
