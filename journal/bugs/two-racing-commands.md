# Two racing commands swapped their numbers

- **Found by** an independent model tester.
- **How it showed.** A deterministic defect ended as flaky.
- **Cause.** Racing calls are told apart by their bodies, and a command had none.
- **Fix.** The words of a command stand for its body. Commands that change their order between two runs get their digest in their name.
- **Test.** `CommandCoverageTest.wordsOfACommandAreItsBody`.
- **Cost.** Those names change.
- **Notes.** Racing commands that differ only in numbers or ids still share a name.
